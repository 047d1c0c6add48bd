package org.nauset.gateway.internal.session;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.ClusterChannel;
import org.nauset.gateway.internal.port.ClusterEvent;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.JournalState.PrunedRange;

/**
 * Requests the receipts that counted as pruned again, because the validator with the archive may have been down. Each pass reads
 * the ranges in ascending order, on a channel of its own, so payments continue meanwhile.
 */
final class PrunedRangeReader implements AutoCloseable {
    static final long MAX_PASS_INTERVAL_MILLIS = 60_000;
    private static final long MIN_PASS_INTERVAL_MILLIS = 2_500;

    /** Exceeds a search for retained receipts, which waits for silent validators. */
    private static final long EVENT_TIMEOUT_MILLIS = 30_000;

    private static final int MAX_STEP_EVENT_COUNT = 1024;

    private final InstanceContext context;
    private final KeyRecords records;
    private final Runnable wakeUpHandler;
    private @Nullable ClusterChannel channel;

    /** The end of the range that the pass has reached; 0 between passes. */
    private long endOrdinal;

    /** That of the last {@link ClusterEvent.ReceiptsPruned}, until the next receipt. */
    private long prunedEndMillis;

    /** When the channel times out, or else when the next one is due. */
    private long dueMillis;

    private long passIntervalMillis = MIN_PASS_INTERVAL_MILLIS;

    /** If true, no validator has been asked for the journal's ranges since this instance took it. */
    private boolean isFirstPassDue;

    PrunedRangeReader(InstanceContext context, KeyRecords records, Runnable wakeUpHandler) {
        this.context = context;
        this.records = records;
        this.wakeUpHandler = wakeUpHandler;
        isFirstPassDue = !records.listPrunedRanges().isEmpty();
    }

    boolean isFirstPassDue() {
        return isFirstPassDue;
    }

    /** Returns whether events may remain. */
    boolean runStep() throws JournalException {
        long nowMillis = context.clock().getMonotonicMillis();
        if (channel != null) {
            return readEvents(channel, nowMillis);
        }
        PrunedRange range = records.listPrunedRanges().stream()
                .filter(candidate -> candidate.entries().endOrdinal() > endOrdinal)
                .findFirst()
                .orElse(null);
        if (range == null) {
            passIntervalMillis = endOrdinal == 0
                    ? MIN_PASS_INTERVAL_MILLIS
                    : Math.min(2 * passIntervalMillis, MAX_PASS_INTERVAL_MILLIS);
            dueMillis = nowMillis + passIntervalMillis;
            endOrdinal = 0;
            isFirstPassDue = false;
        } else if (isFirstPassDue || nowMillis >= dueMillis) {
            channel = context.cluster().openChannel(range.entries().ordinal(), wakeUpHandler);
            endOrdinal = range.entries().endOrdinal();
            prunedEndMillis = Long.MAX_VALUE;
            dueMillis = nowMillis + EVENT_TIMEOUT_MILLIS;
        }
        return false;
    }

    @Override
    public void close() {
        if (channel != null) {
            channel.close();
            channel = null;
        }
    }

    private boolean readEvents(ClusterChannel current, long nowMillis) throws JournalException {
        List<ClusterEvent> events = current.takeEvents(MAX_STEP_EVENT_COUNT);
        boolean hasEnded = false;
        for (ClusterEvent event : events) {
            if (event instanceof ClusterEvent.ReceiptVerified verified) {
                records.recordPrunedReceipt(verified.receipt());
                records.recordPrunedEndMillis(verified.receipt().leaf().ordinal(), prunedEndMillis);
                prunedEndMillis = Long.MAX_VALUE;
                hasEnded |= verified.receipt().leaf().ordinal() + 1 >= endOrdinal;
                dueMillis = nowMillis + EVENT_TIMEOUT_MILLIS;
            } else if (event instanceof ClusterEvent.ReceiptsPruned pruned) {
                hasEnded |= pruned.includesRevocation();
                prunedEndMillis = pruned.endMillis();
            } else {
                hasEnded |= event instanceof ClusterEvent.ChannelFailed;
            }
        }
        if (hasEnded || nowMillis >= dueMillis) {
            close();
            dueMillis = nowMillis;
            return true;
        }
        return events.size() == MAX_STEP_EVENT_COUNT;
    }
}
