package org.nauset.client.reader;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.client.reader.internal.OrderProtocol;
import org.nauset.client.reader.internal.ReaderDriver;
import org.nauset.client.reader.internal.VerifiedBlock;

/**
 * Reads verified entries in position order, without gaps or repeats. It changes validator when one fails, lies or lags,
 * unless it is pinned. From the first read on, it fetches a bounded amount ahead in the background. For one thread,
 * except {@link #getStatistics} and {@link #close}.
 */
public final class EntryReader implements AutoCloseable {
    private final ReaderDriver driver;
    private long nextPosition;
    private long watermarkMillis;
    private boolean hasTimedOut;

    private EntryReader(
            ClientContext context, Credentials credentials, long fromPosition, @Nullable Integer pinnedIndex) {
        driver = new ReaderDriver(context, credentials, new OrderProtocol(), fromPosition, pinnedIndex);
        nextPosition = fromPosition;
    }

    public static EntryReader open(ClientContext context, Credentials credentials, long fromPosition) {
        return new EntryReader(context, credentials, fromPosition, null);
    }

    /** Reads from one validator only. It waits while that one is unavailable, and throws on its other errors. For a validator of an unknown epoch, this call blocks to fetch the proofs. */
    public static EntryReader openPinned(
            ClientContext context, Credentials credentials, long fromPosition, int validatorIndex) {
        return new EntryReader(context, credentials, fromPosition, validatorIndex);
    }

    /**
     * Returns the next block that has entries, or null if there is none within timeout. An interrupt ends the wait and
     * stays set.
     *
     * @throws ClientException if the reader is closed, is not enrolled, is revoked, or the position is pruned; NOT_FOUND,
     *     for good, if fromPosition exceeded the end of the order at the first read
     */
    public @Nullable EntryBlock readBlock(Duration timeout) {
        CallbackGuard.checkMayBlock("EntryReader.readBlock");
        try {
            VerifiedBlock block = driver.takeBlock(Math.max(0, TimeUnit.NANOSECONDS.convert(timeout)));
            hasTimedOut = block == null;
            if (block == null) {
                return null;
            }
            watermarkMillis = block.getTimestampMillis();
            nextPosition = block.getEndPosition();
            return new EntryBlock(block.checkpoint(), block.entries());
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return null;
        }
    }

    /** The position of the next entry to be returned. */
    public long getNextPosition() {
        return nextPosition;
    }

    /**
     * A verified block time that no later entry of this reader precedes, so a cycle that ends by then is complete. It also
     * advances while the cluster is idle. It never decreases, and is the epoch until the first read has reached a validator.
     */
    public Instant getWatermark() {
        watermarkMillis = Math.max(watermarkMillis, driver.findWatermarkMillis(nextPosition));
        return Instant.ofEpochMilli(watermarkMillis);
    }

    /** The most recent failure since the last block, or else why a read has timed out; null if the cluster is only idle. */
    public @Nullable ClientException getLastError() {
        return driver.findLastError(hasTimedOut, nextPosition);
    }

    public ReaderStatistics getStatistics() {
        return driver.getStatistics();
    }

    @Override
    public void close() {
        driver.close();
    }
}
