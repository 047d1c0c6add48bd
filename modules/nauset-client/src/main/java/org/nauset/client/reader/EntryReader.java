package org.nauset.client.reader;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.client.Credentials;
import org.nauset.client.internal.transport.CallbackGuard;
import org.nauset.client.reader.internal.ReaderDriver;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.ByteReader;

/**
 * Reads verified entries in position order, without gaps or repeats. It changes validator when one fails, lies or lags,
 * unless it is pinned. From the first read on, it fetches a bounded amount ahead in the background. For one thread,
 * except {@link #getStatistics} and {@link #close}.
 */
public final class EntryReader implements AutoCloseable {
    private final ReaderDriver driver;
    private long nextPosition;

    private EntryReader(
            ClientContext context, Credentials credentials, long fromPosition, @Nullable Integer pinnedIndex) {
        credentials.checkRole(CallerRole.READER);
        if (fromPosition < 0 || fromPosition > ByteReader.MAX_COUNTER) {
            throw new IllegalArgumentException(
                    "fromPosition=" + fromPosition + "; expected 0 to " + ByteReader.MAX_COUNTER);
        }
        driver = new ReaderDriver(context, credentials, fromPosition, pinnedIndex);
        nextPosition = fromPosition;
    }

    public static EntryReader open(ClientContext context, Credentials credentials, long fromPosition) {
        return new EntryReader(context, credentials, fromPosition, null);
    }

    /** Reads from one validator only. It waits while that one is unavailable, and throws on its other errors. For a validator of an unknown epoch, this call blocks to fetch the proofs. */
    public static EntryReader openPinned(
            ClientContext context, Credentials credentials, long fromPosition, int validatorIndex) {
        if (validatorIndex >= context.getCommittee().nextMemberIndex()) {
            try (ClusterClient client = new ClusterClient(context, credentials)) {
                client.fetchEpochs();
            }
        }
        return new EntryReader(context, credentials, fromPosition, validatorIndex);
    }

    /**
     * Returns the next block that has entries, or null if there is none within timeout. An interrupt ends the wait and
     * stays set.
     *
     * @throws ClientException if the reader is closed, is not enrolled, is revoked, or the position is pruned
     */
    public @Nullable EntryBlock readBlock(Duration timeout) {
        CallbackGuard.checkMayBlock("EntryReader.readBlock");
        try {
            EntryBlock block = driver.takeBlock(Math.max(0, TimeUnit.NANOSECONDS.convert(timeout)));
            if (block != null) {
                nextPosition = block.checkpoint().header().getEndPosition();
            }
            return block;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return null;
        }
    }

    /** The position of the next entry to be returned. */
    public long getNextPosition() {
        return nextPosition;
    }

    /** The most recent failure since the last block, which explains a timeout; null if the cluster is only idle. */
    public @Nullable ClientException getLastError() {
        return driver.getLastError();
    }

    public ReaderStatistics getStatistics() {
        return driver.getStatistics();
    }

    @Override
    public void close() {
        driver.close();
    }
}
