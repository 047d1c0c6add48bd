package org.nauset.gateway;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.journal.Journal;
import org.nauset.gateway.internal.journal.JournalCounters;
import org.nauset.gateway.internal.journal.OutcomeRow;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.envelope.EntryKind;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One period in which an instance holds the journal. Each step is one transaction; replies and signatures follow its commit.
 * Only the journal's thread uses it.
 *
 * <p>A session accepts new keys once the journal reflects the key's whole history. A foreign entry, which no pending row
 * accounts for, shows that the journal is stale. The instance that signed it may have signed up to maxPendingSpan further
 * numbers, which could become final at any later time. So the session first cancels those numbers, the fence, and keeps
 * every foreign instruction as an orphan that a retry can claim.
 */
final class Session implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Session.class);
    /** A block's receipts arrive at once. Spread over several transactions, they delay no request for long. */
    private static final int MIN_STEP_RECEIPT_COUNT = 64;

    private static final int RECOVERY_STEP_RECEIPT_COUNT = 4096;

    private final SessionContext context;
    private final Journal journal;
    private final JournalCounters counters;
    private final PendingTable table = new PendingTable();
    private final ClusterLink link;
    private boolean needsFence;
    private Phase phase = Phase.RECOVERING;

    /** @param isStale true if the journal may have lost rows, whether or not the order shows it */
    Session(SessionContext context, Journal journal, boolean isStale, Runnable wakeUpHandler) throws SQLException {
        this.context = context;
        this.journal = journal;
        counters = journal.getCounters();
        needsFence = isStale;
        journal.readPendingRows().forEach(table::addRow);
        link = new ClusterLink(context, wakeUpHandler);
        if (counters.revocation == null) {
            link.startDiscovery();
        }
    }

    void runStep(List<Request> requests) throws SQLException {
        GatewayStart history = link.getHistory();
        if (history != null) {
            if (needsFence || history.nextSequence() > counters.nextSequence) {
                needsFence = false;
                extendFence(history.nextSequence());
            }
            int maxCount =
                    phase == Phase.ACTIVE ? MIN_STEP_RECEIPT_COUNT + 2 * requests.size() : RECOVERY_STEP_RECEIPT_COUNT;
            recordReceipts(link.takeReceipts(maxCount), history);
        }
        if (counters.revocation != null || (history != null && isRecovered(history))) {
            phase = Phase.ACTIVE;
        }
        RequestBatch batch = new RequestBatch(journal, table, context, createStatus(), link.hasUnsentKeys());
        batch.writeRequests(requests);
        journal.commitChanges();
        if (history != null && counters.revocation == null) {
            link.sendChanges(history, counters, table, batch.getChangedKeys());
        }
        batch.sendReplies();
    }

    boolean hasQueuedReceipts() {
        return link.hasQueuedReceipts();
    }

    DurableStatus createStatus() {
        Gateway gateway = link.getGateway();
        return new DurableStatus(
                phase, describePhase(), table.getCount(), gateway == null ? null : gateway.getStatistics());
    }

    @Override
    public void close() {
        link.close();
        for (PendingKey pending : table.listKeys()) {
            pending.failWaiters("this instance no longer holds the journal; the instruction may still become final");
        }
    }

    private String describePhase() {
        if (phase == Phase.ACTIVE) {
            return counters.revocation == null ? "this instance holds the journal" : "the gateway key is revoked";
        }
        return link.getHistory() == null
                ? "the gateway is waiting for a quorum of validators"
                : "the gateway is comparing its journal with the order, at ordinal=" + counters.nextOrdinal;
    }

    private boolean isRecovered(GatewayStart history) {
        // A receipt is queued before its number counts as final, so the queue is checked second.
        return counters.nextOrdinal >= history.nextOrdinal()
                && table.getLowestSequence() >= counters.fenceEndSequence
                && link.isFenceFinal(counters.fenceEndSequence)
                && !link.hasQueuedReceipts();
    }

    private void recordReceipts(List<Receipt> receipts, GatewayStart history) throws SQLException {
        if (receipts.isEmpty()) {
            return;
        }
        fenceForeignEntries(receipts, history);
        List<Long> removedSequences = new ArrayList<>();
        List<OutcomeRow> outcomes = new ArrayList<>();
        List<Receipt> orphans = new ArrayList<>();
        for (Receipt receipt : receipts) {
            EntryLeaf leaf = receipt.leaf();
            boolean isForeign = isForeign(receipt);
            for (PendingKey pending : listDecidedKeys(leaf)) {
                table.removeKey(pending);
                removedSequences.add(pending.binding.sequence());
                if (isForeign) {
                    // The key's true outcome may be under another number, so only the caller's retry can settle it.
                    pending.failWaiters(
                            "another instance has used sequence=" + leaf.sequence() + "; submit the key again");
                } else {
                    pending.completeWaiters(receipt);
                    outcomes.add(new OutcomeRow(pending.binding, receipt, false));
                }
            }
            if (leaf.kind() == EntryKind.REVOCATION) {
                counters.revocation = receipt;
            } else if (isForeign && leaf.kind() == EntryKind.INSTRUCTION) {
                orphans.add(receipt);
            }
            counters.nextOrdinal = leaf.ordinal() + 1;
        }
        journal.removePendingRows(removedSequences);
        journal.addOutcomes(outcomes);
        journal.addOrphans(orphans);
        // The earlier of two clocks, so that one wrong clock cannot shorten the retention.
        long nowMillis = Math.min(
                System.currentTimeMillis(),
                receipts.get(receipts.size() - 1).checkpoint().header().timestampMillis());
        journal.removeOutcomes(
                nowMillis - context.journalSettings().keyRetention.toMillis(), 2 * receipts.size());
    }

    private List<PendingKey> listDecidedKeys(EntryLeaf leaf) {
        if (leaf.kind() == EntryKind.REVOCATION) {
            return table.listKeys();
        }
        PendingKey pending = table.findBySequence(leaf.sequence());
        return pending == null ? List.of() : List.of(pending);
    }

    private boolean isForeign(Receipt receipt) {
        EntryLeaf leaf = receipt.leaf();
        if (leaf.kind().isRegistration()) {
            return false;
        }
        PendingKey pending = table.findBySequence(leaf.sequence());
        return pending == null
                ? leaf.kind() == EntryKind.INSTRUCTION || leaf.sequence() >= counters.fenceEndSequence
                : !pending.matchesReceipt(receipt);
    }

    private void fenceForeignEntries(List<Receipt> receipts, GatewayStart history) throws SQLException {
        for (Receipt receipt : receipts) {
            EntryLeaf leaf = receipt.leaf();
            if (!isForeign(receipt)) {
                continue;
            }
            // If cancellations moved the fence, two recovering instances would extend each other's for ever.
            extendFence(
                    Math.max(history.nextSequence(), leaf.kind() == EntryKind.INSTRUCTION ? leaf.sequence() + 1 : 0));
            if (phase == Phase.ACTIVE) {
                journal.commitChanges();
                throw new IllegalStateException("sequence=" + leaf.sequence() + " at position=" + leaf.position()
                        + " is not from this journal; another process has used the gateway key");
            }
        }
    }

    private void extendFence(long lowestOpenSequence) throws SQLException {
        long endSequence = lowestOpenSequence + context.maxPendingSpan();
        if (counters.fenceEndSequence <= lowestOpenSequence) {
            LOGGER.warn(
                    "The journal may be stale: nextSequence={}. No new key is accepted until the numbers below {} are final.",
                    counters.nextSequence,
                    endSequence);
        }
        journal.extendFence(endSequence);
    }
}
