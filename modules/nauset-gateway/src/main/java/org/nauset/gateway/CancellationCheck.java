package org.nauset.gateway;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.gateway.internal.journal.JournalCounters;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.envelope.EntryKind;

/**
 * A row's cancellation without a tag equals the fence of another journal, which may then have paid the key. So its receipt and
 * all later ones wait until they reach an end of the history that a quorum has reported since, or include a foreign entry. Only
 * the journal's thread uses it.
 */
final class CancellationCheck implements AutoCloseable {
    /** The session's view of its rows. */
    interface RowMatcher {
        /** Whether the entry is a cancellation without a tag that a row has requested. */
        boolean isRequestedCancellation(Receipt receipt);

        boolean isFromAnotherJournal(Receipt receipt);

        /** After this, no row matches a cancellation without a tag. */
        void displaceRows();
    }

    private final SessionContext context;
    private final JournalCounters counters;
    private final RowMatcher matcher;
    private final Runnable wakeUpHandler;
    private final Deque<Receipt> heldReceipts = new ArrayDeque<>();
    private @Nullable HistoryDiscovery discovery;
    /** The receipts below this ordinal preceded the start of the newest discovery. */
    private long coveredEndOrdinal;

    private long confirmedEndOrdinal;

    CancellationCheck(SessionContext context, JournalCounters counters, RowMatcher matcher, Runnable wakeUpHandler) {
        this.context = context;
        this.counters = counters;
        this.matcher = matcher;
        this.wakeUpHandler = wakeUpHandler;
    }

    /** Adds receipts, and returns those that the journal may record now. */
    List<Receipt> releaseReceipts(List<Receipt> receipts) {
        heldReceipts.addAll(receipts);
        if (heldReceipts.isEmpty()) {
            return List.of();
        }
        long endOrdinal = heldReceipts.getLast().leaf().ordinal() + 1;
        GatewayStart history = discovery == null ? null : discovery.getHistory();
        if (heldReceipts.getLast().leaf().kind() == EntryKind.REVOCATION) {
            coveredEndOrdinal = endOrdinal;
            endDiscovery();
        } else if (history != null && endOrdinal >= history.nextOrdinal()) {
            endDiscovery();
        }
        long lowestSequence = heldReceipts.stream()
                .filter(matcher::isRequestedCancellation)
                .mapToLong(receipt -> receipt.leaf().sequence())
                .reduce(Long.MAX_VALUE, Math::min);
        if (lowestSequence < counters.foreignEndSequence
                || (lowestSequence != Long.MAX_VALUE
                        && heldReceipts.stream().anyMatch(matcher::isFromAnotherJournal))) {
            matcher.displaceRows();
        }
        List<Receipt> released = new ArrayList<>();
        while (!heldReceipts.isEmpty()
                && (heldReceipts.getFirst().leaf().ordinal() < confirmedEndOrdinal
                        || !matcher.isRequestedCancellation(heldReceipts.getFirst()))) {
            released.add(heldReceipts.removeFirst());
        }
        if (heldReceipts.isEmpty()) {
            close();
        } else if (discovery == null) {
            coveredEndOrdinal = endOrdinal;
            discovery = new HistoryDiscovery(context, /* exactEndSequence= */ -1, wakeUpHandler);
            discovery.startThread();
        }
        return released;
    }

    boolean hasHeldReceipts() {
        return !heldReceipts.isEmpty();
    }

    @Override
    public void close() {
        if (discovery != null) {
            discovery.close();
            discovery = null;
        }
    }

    private void endDiscovery() {
        confirmedEndOrdinal = coveredEndOrdinal;
        close();
    }
}
