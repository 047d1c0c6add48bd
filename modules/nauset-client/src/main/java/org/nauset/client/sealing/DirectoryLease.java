package org.nauset.client.sealing;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.nauset.protocol.block.BlockHeader;

/**
 * Bounds the age of a sender's members and keys. A quorum's confirmation starts the lease. A later block extends it only by the
 * block time that has passed, so a validator that is cut off, or releases old blocks slowly, cannot keep it valid. Thread-safe.
 */
final class DirectoryLease {
    private final LongSupplier nanoClock;
    private final long maxAgeNanos;

    /** The local time that corresponds to blockTimeMillis, at which the directory was current. */
    private volatile long currentNanos;

    private long blockTimeMillis;

    /** The lease is expired until the first confirmation. */
    DirectoryLease(LongSupplier nanoClock, Duration maxAge) {
        this.nanoClock = nanoClock;
        maxAgeNanos = maxAge.toNanos();
        currentNanos = nanoClock.getAsLong() - maxAgeNanos;
    }

    long getAgeNanos() {
        return nanoClock.getAsLong() - currentNanos;
    }

    boolean isExpired() {
        return getAgeNanos() >= maxAgeNanos;
    }

    /** @param header of a block that did not exist at startNanos, and whose keys are known */
    synchronized void recordConfirmation(BlockHeader header, long startNanos) {
        currentNanos = startNanos;
        blockTimeMillis = header.timestampMillis();
    }

    /**
     * Only a confirmation ends an expiry, because block time jumps after a pause.
     *
     * @param header verified, and its keys are known
     */
    synchronized void recordBlock(BlockHeader header) {
        if (!isExpired() && header.timestampMillis() > blockTimeMillis) {
            currentNanos +=
                    Math.min(getAgeNanos(), TimeUnit.MILLISECONDS.toNanos(header.timestampMillis() - blockTimeMillis));
            blockTimeMillis = header.timestampMillis();
        }
    }

    synchronized void endLease() {
        currentNanos = nanoClock.getAsLong() - maxAgeNanos;
    }
}
