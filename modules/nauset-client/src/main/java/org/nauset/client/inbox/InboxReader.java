package org.nauset.client.inbox;

import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.Credentials;
import org.nauset.client.concurrent.CallbackGuard;
import org.nauset.client.reader.ReaderStatistics;
import org.nauset.client.reader.internal.InboxProtocol;
import org.nauset.client.reader.internal.ReaderDriver;
import org.nauset.client.reader.internal.VerifiedBlock;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.sealing.Keyring;
import org.nauset.protocol.sealing.PayloadOpener;
import org.nauset.protocol.sealing.PayloadStatus;

/**
 * Reads the inbox of the reader's member in ordinal order, without gaps or repeats, and opens its sealed payloads. It changes
 * validator when one fails, lies or lags, unless it is pinned. From the first read on, it fetches a bounded amount ahead in the
 * background. For one thread, except {@link #getStatistics}, {@link #getMissCountsByMember} and {@link #close}.
 */
public final class InboxReader implements AutoCloseable {
    /** How soon a read that waits for opening notices further blocks and the reader's close. */
    private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(25);

    private final ReaderDriver driver;
    private final PayloadOpener opener;
    private final OpeningQueue queue;

    private long nextOrdinal;
    private long watermarkMillis;
    private boolean hasUndecidedEntry;
    private boolean hasTimedOut;

    private InboxReader(
            ClientContext context,
            Credentials credentials,
            Keyring keyring,
            long fromOrdinal,
            @Nullable Integer pinnedIndex) {
        driver = new ReaderDriver(
                context,
                credentials,
                new InboxProtocol(credentials.getCaller().memberIndex()),
                fromOrdinal,
                pinnedIndex);
        opener = new PayloadOpener(context.getSigningContext().clusterId(), keyring);
        queue = new OpeningQueue(
                opener, version -> context.getKeyDirectoryClient().fetchVersion(credentials, version));
        nextOrdinal = fromOrdinal;
    }

    /** @param keyring the member's private encryption keys; a key that is installed later is found too */
    public static InboxReader open(ClientContext context, Credentials credentials, Keyring keyring, long fromOrdinal) {
        return new InboxReader(context, credentials, keyring, fromOrdinal, null);
    }

    /** Reads entries from one validator only, as {@link org.nauset.client.reader.EntryReader#openPinned} does. */
    public static InboxReader openPinned(
            ClientContext context, Credentials credentials, Keyring keyring, long fromOrdinal, int validatorIndex) {
        return new InboxReader(context, credentials, keyring, fromOrdinal, validatorIndex);
    }

    /**
     * Returns the next block that adds to the inbox, or null if there is none within timeout. No payload causes an exception. An
     * interrupt ends the wait and stays set.
     *
     * @throws ClientException if the reader is closed, is not enrolled, is revoked, or the ordinal is pruned; NOT_FOUND,
     *     for good, if fromOrdinal exceeded the end of the inbox at the first read
     */
    public @Nullable InboxBlock readBlock(Duration timeout) {
        CallbackGuard.checkMayBlock("InboxReader.readBlock");
        try {
            InboxBlock block = takeBlock(Math.max(0, TimeUnit.NANOSECONDS.convert(timeout)));
            hasTimedOut = block == null;
            if (block != null) {
                advanceWatermark(block.checkpoint().header().timestampMillis());
                hasUndecidedEntry |=
                        block.entries().stream().anyMatch(entry -> entry.status() == PayloadStatus.KEY_UNAVAILABLE);
                nextOrdinal += block.entries().size();
            }
            return block;
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            return null;
        }
    }

    /** The ordinal of the next entry to be returned. */
    public long getNextOrdinal() {
        return nextOrdinal;
    }

    /**
     * A verified block time that no later entry of the inbox precedes, so a cycle that ends by then is complete. It also advances
     * while the inbox is idle. It never decreases, and is the epoch until the first read has reached a validator.
     *
     * <p>It stops at the block of the first {@code KEY_UNAVAILABLE} entry, which is undecided. To continue, install the key, and open
     * a reader at that entry's ordinal.
     */
    public Instant getWatermark() {
        advanceWatermark(driver.findWatermarkMillis(nextOrdinal));
        return Instant.ofEpochMilli(watermarkMillis);
    }

    /** True if the member is removed, and every entry of its inbox has been returned and decided. Reads then fail with REVOKED. */
    public boolean isComplete() {
        return !hasUndecidedEntry && driver.isFinalEnd(nextOrdinal);
    }

    /** The most recent failure since the last block, or else why a read has timed out; null if the inbox is only idle. */
    public @Nullable ClientException getLastError() {
        ClientException error = queue.getLastError();
        if (error == null && hasTimedOut && !queue.isEmpty()) {
            return new ClientException(
                    ErrorCode.UNAVAILABLE,
                    "the block of ordinal=" + nextOrdinal + " is being opened, or waits for the key directory");
        }
        return error != null ? error : driver.findLastError(hasTimedOut, nextOrdinal);
    }

    /** Its positions are the inbox's ordinals. */
    public ReaderStatistics getStatistics() {
        return driver.getStatistics();
    }

    /** How many new key blocks the reader has checked, by the index of the sender's member. Each costs a hundred openings. */
    public Map<Integer, Long> getMissCountsByMember() {
        return opener.getMissCountsByMember();
    }

    @Override
    public void close() {
        driver.close();
        queue.close();
    }

    private void advanceWatermark(long timestampMillis) {
        if (!hasUndecidedEntry) {
            watermarkMillis = Math.max(watermarkMillis, timestampMillis);
        }
    }

    private @Nullable InboxBlock takeBlock(long timeoutNanos) throws InterruptedException {
        long callNanos = System.nanoTime();
        if (queue.isEmpty()) {
            VerifiedBlock first = driver.takeBlock(timeoutNanos);
            if (first == null) {
                return null;
            }
            queue.addBlock(first);
        }
        while (true) {
            driver.checkOpen();
            for (VerifiedBlock next; !queue.isFull() && (next = driver.pollBlock()) != null; ) {
                queue.addBlock(next);
            }
            long remainingNanos = timeoutNanos - (System.nanoTime() - callNanos);
            InboxBlock block = queue.takeBlock(Math.min(POLL_INTERVAL_NANOS, remainingNanos));
            if (block != null || remainingNanos <= POLL_INTERVAL_NANOS) {
                return block;
            }
        }
    }
}
