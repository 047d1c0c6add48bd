package org.nauset.gateway;

import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.journal.Journal;
import org.nauset.gateway.internal.journal.JournalCounters;
import org.nauset.gateway.internal.journal.OutcomeRow;
import org.nauset.gateway.internal.journal.PendingRow;
import org.nauset.gateway.internal.journal.PendingRow.CancelRequest;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.version.ProtocolRules;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One period in which an instance holds the journal. Each step is one transaction; replies and signatures follow its commit.
 * Only the journal's thread uses it.
 *
 * <p>A session accepts new keys once its {@link Fence} is final, because the journal then reflects the key's whole history. It
 * keeps each foreign entry that may belong to a lost key as an orphan, which a retry can claim.
 */
final class Session implements CancellationCheck.RowMatcher, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(Session.class);
    /** A block's receipts arrive at once. Spread over several transactions, they delay no request for long. */
    private static final int MIN_STEP_RECEIPT_COUNT = 64;

    private static final int RECOVERY_STEP_RECEIPT_COUNT = 4096;
    /** The longest wait for a new cluster's protocol version, without which the fence and the first keys get no tags. */
    private static final Duration ACTIVATION_TIMEOUT = Duration.ofSeconds(10);

    private final SessionContext context;
    private final Journal journal;
    private final JournalCounters counters;
    private final PendingTable table = new PendingTable();
    private final ClusterLink link;
    private final HistoryDiscovery discovery;
    private final CancellationCheck cancellationCheck;
    private final Fence fence;
    private final RunPacer pacer;
    private final UnattributedEntries unattributedEntries;
    /** The rows that the link has not been told about. */
    private final List<PendingKey> changedKeys = new ArrayList<>();

    /** The keys that were pending when the revocation counted as pruned. */
    private final Set<String> prunedKeys = new HashSet<>();

    private final Map<Digest, Long> taggedStartSequences = new HashMap<>();

    private Phase phase = Phase.RECOVERING;
    /** The end of the highest reservation of a final row. */
    private long confirmedEndSequence;

    /** If true, the key is revoked, and no receipt that the journal lacks can be read. */
    private boolean isRevocationPruned;

    private long replayedOrdinal = -1;
    private long replayDeadlineNanos;
    private @Nullable Long activationDeadlineNanos;
    private @Nullable Committee checkedCommittee;
    private @Nullable RetainedReceipts retainedReceipts;

    Session(SessionContext context, Journal journal, Runnable wakeUpHandler) throws SQLException {
        this.context = context;
        this.journal = journal;
        counters = journal.getCounters();
        journal.readPendingRows()
                .forEach(row ->
                        table.addKey(new PendingKey(row, context.credentials().getClientId())));
        fence = new Fence(context, journal);
        pacer = new RunPacer(table, context.limits().runTimeout());
        unattributedEntries = new UnattributedEntries(context, journal);
        link = new ClusterLink(context, counters, table, wakeUpHandler);
        // Pruned receipts can be skipped only if the pending rows account for each of them.
        discovery =
                new HistoryDiscovery(context, table.getCount() == 0 ? -1 : counters.signableEndSequence, wakeUpHandler);
        cancellationCheck = new CancellationCheck(context, counters, this, wakeUpHandler);
        changedKeys.addAll(table.listKeys());
        markDisplacedKeys();
        if (counters.revocation == null) {
            discovery.startThread();
        }
    }

    /** Leaves in requests those that wait for a later step. */
    void runStep(List<Request> requests) throws SQLException {
        GatewayStart history = isRevoked() ? null : discovery.getHistory();
        if (history != null && link.getGateway() == null && isWaitingForActivation()) {
            history = null;
        }
        if (history != null) {
            int maxCount =
                    phase == Phase.ACTIVE ? MIN_STEP_RECEIPT_COUNT + 2 * requests.size() : RECOVERY_STEP_RECEIPT_COUNT;
            recordReceipts(takeReceipts(maxCount, history), history);
            cancelUnorderableKeys();
            // An outage, or a stream that waits at a pruned receipt, is no reason to abandon the marker.
            // The rows go first, because a pruned fence without a marker would make their outcomes unknown.
            if (link.isAtGapLimit()
                    && counters.nextOrdinal >= history.nextOrdinal()
                    && table.getCount() == 0
                    && fence.abandonLateMarker()) {
                pacer.assumeGapLimit();
            }
            // An instruction is signed only after its tag's receipt, on which no other instance acts after the
            // session's tag.
            if (phase != Phase.ACTIVE && fence.canSealFence(history) && !unattributedEntries.mayHaveUntaggedKeys()) {
                fence.sealFence();
            }
            if (fence.getTag() == null ? isFenceDue(history) : (fence.mayBeShared() && isRecovered())) {
                fence.startFence(history);
            }
            if (counters.nextOrdinal >= history.nextOrdinal()
                    || history.nextSequence() <= counters.ownFenceEndSequence) {
                journal.confirmFence();
            }
        }
        if (isRevoked()) {
            phase = Phase.ACTIVE;
        } else if (phase != Phase.ACTIVE && !fence.mayBeShared() && isRecovered()) {
            phase = Phase.ACTIVE;
            fence.completeFence();
        }
        requests.removeIf(this::refusePrunedKey);
        RequestBatch batch = new RequestBatch(journal, table, context, createStatus(), this::checkUnknownKey);
        List<Request> heldRequests = new ArrayList<>();
        batch.writeRequests(
                phase == Phase.ACTIVE ? pacer.selectRequests(requests, heldRequests) : requests, taggedStartSequences);
        batch.getChangedKeys().forEach(changedKeys::add);
        long signableEndSequence = computeSignableEndSequence();
        if (history != null && !isRevoked()) {
            queueChangedKeys();
            journal.extendSignableRange(signableEndSequence);
        }
        journal.commitChanges();
        if (history != null && !isRevoked()) {
            link.sendChanges(history, fence, signableEndSequence);
        }
        batch.sendReplies();
        requests.clear();
        requests.addAll(heldRequests);
    }

    /** Whether the journal lacks the receipt of a row, or of a number of the started fence. */
    boolean hasOpenSequences() {
        return table.getCount() > 0 || (phase != Phase.ACTIVE && fence.getTag() != null);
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
    public boolean isRequestedCancellation(Receipt receipt) {
        PendingKey pending = Tags.isUntaggedCancellation(receipt.leaf())
                ? table.findBySequence(receipt.leaf().sequence())
                : null;
        // Another journal's marker is above the signable range, and precedes the rest of its fence.
        return pending != null
                && receipt.leaf().sequence() < counters.signableEndSequence
                && pending.matchesReceipt(receipt);
    }

    @Override
    public boolean isFromAnotherJournal(Receipt receipt) {
        return isForeign(receipt) && !fence.isInheritedTag(receipt.leaf());
    }

    private boolean isForeign(Receipt receipt) {
        EntryLeaf leaf = receipt.leaf();
        if (leaf.kind().isRegistration()) {
            return false;
        }
        PendingKey pending = table.findBySequence(leaf.sequence());
        if (pending == null) {
            return !fence.isOwnEntry(leaf);
        }
        return !(Tags.isUntaggedCancellation(leaf)
                ? isRequestedCancellation(receipt)
                : pending.matchesReceipt(receipt));
    }

    @Override
    public void displaceRows() {
        if (table.getLowestSequence() >= counters.displacedEndSequence) {
            counters.displacedUnsignedSequence =
                    Math.max(counters.displacedUnsignedSequence, counters.signableEndSequence);
            counters.missingFenceCount = context.limits().minReservedCount() + 1L;
        }
        counters.displacedEndSequence = counters.nextSequence;
        markDisplacedKeys();
    }

    @Override
    public void close() {
        discovery.close();
        cancellationCheck.close();
        if (retainedReceipts != null) {
            retainedReceipts.close();
        }
        link.close();
        for (PendingKey pending : table.listKeys()) {
            pending.failWaiters("this instance no longer holds the journal; the instruction may still become final");
        }
    }

    private boolean isRevoked() {
        return counters.revocation != null || isRevocationPruned;
    }

    /** Throws if an entry that the journal could not read or attribute may be the key's outcome. */
    private void checkUnknownKey(String key) {
        if (isRevocationPruned) {
            throw createPrunedRevocationError(key);
        }
        String refusal = unattributedEntries.describeRefusal();
        if (refusal != null) {
            throw new AmbiguousKeyException("idempotency_key=" + key + " was not submitted: " + refusal);
        }
    }

    private ClientException createPrunedRevocationError(String key) {
        return new ClientException(
                ErrorCode.PRUNED,
                "the gateway key is revoked, and the validators have pruned its receipts from ordinal="
                        + counters.nextOrdinal + "; idempotency_key=" + key + " was not submitted now");
    }

    /** Returns whether it has answered the request. */
    private boolean refusePrunedKey(Request request) {
        boolean isPruned = prunedKeys.contains(request.key());
        if (isPruned) {
            request.reply().completeExceptionally(createPrunedRevocationError(request.key()));
        }
        return isPruned;
    }

    private String describePhase() {
        if (phase == Phase.ACTIVE) {
            return isRevoked()
                    ? "the gateway key is revoked"
                    : Objects.requireNonNullElse(
                            unattributedEntries.describeRefusal(), "this instance holds the journal");
        }
        if (link.isAtGapLimit() && !fence.getOpenMarkerSequences().isEmpty()) {
            return "the member is at its limit of sequence gaps, at which the gateway's start "
                    + (context.supportsTags()
                            ? "first decides pending_count=" + table.getCount() + " keys"
                            : "needs protocol_version=" + ProtocolRules.TAG_VERSION);
        }
        if (link.getGateway() != null) {
            return "the gateway is comparing its journal with the order, at ordinal=" + counters.nextOrdinal;
        }
        String error = discovery.getLastError();
        return "the gateway is waiting for a quorum of validators" + (error == null ? "" : "; last_error=" + error);
    }

    /** Only the discovery shows the current protocol version, so whether a cancellation has a tag is decided here. */
    private void queueChangedKeys() throws SQLException {
        List<PendingRow> cancelledRows = new ArrayList<>();
        for (PendingKey pending : changedKeys) {
            if (pending.equals(table.findByKey(pending.binding.key()))) {
                if (pending.cancelRequest == CancelRequest.UNSIGNED) {
                    pending.cancelRequest = context.supportsTags() ? CancelRequest.TAGGED : CancelRequest.UNTAGGED;
                    cancelledRows.add(pending.toRow());
                }
                link.queueKey(pending);
            }
        }
        changedKeys.clear();
        journal.updatePendingRows(cancelledRows);
    }

    private boolean isRecovered() {
        // A receipt is queued before its number counts as final, so the queue is checked second.
        return fence.isTagFinal()
                && table.getLowestSequence() >= counters.fenceEndSequence
                && link.isFenceFinal()
                && !link.hasQueuedReceipts()
                && !cancellationCheck.hasHeldReceipts();
    }

    /** Only a late envelope makes the gateway leave a validator that withholds receipts, so a stalled replay ends the wait too. */
    private boolean isFenceDue(GatewayStart history) {
        if (replayedOrdinal != counters.nextOrdinal) {
            replayedOrdinal = counters.nextOrdinal;
            replayDeadlineNanos =
                    System.nanoTime() + context.limits().replayStallTimeout().toNanos();
        }
        return counters.nextOrdinal >= history.nextOrdinal()
                || (replayDeadlineNanos - System.nanoTime() <= 0 && !lacksOnlyRowReceipts(history));
    }

    private boolean isWaitingForActivation() {
        if (activationDeadlineNanos == null) {
            activationDeadlineNanos = System.nanoTime() + ACTIVATION_TIMEOUT.toNanos();
        }
        return context.committees().isActivationExpected() && activationDeadlineNanos - System.nanoTime() > 0;
    }

    /** The fence of every older copy of the journal covers the numbers below this one. */
    private long computeSignableEndSequence() {
        if (fence.isTagFinal()) {
            confirmedEndSequence = Math.max(confirmedEndSequence, counters.fenceEndSequence);
        }
        long lowestSequence = Math.min(table.getLowestSequence(), counters.nextSequence);
        return Math.max(confirmedEndSequence, lowestSequence + context.limits().minReservedCount());
    }

    /** A row that validators refuse, as after a lowered payload limit, would stay pending and in time block every new key. */
    private void cancelUnorderableKeys() {
        Committee committee = context.committees().getCommittee();
        if (committee.equals(checkedCommittee)) {
            return;
        }
        checkedCommittee = committee;
        for (PendingKey pending : table.listKeys()) {
            if (context.describeLimitViolation(pending.payload.getLength(), pending.binding.deadline()) != null
                    && pending.requestCancellation()) {
                LOGGER.warn("Cancelling idempotency_key={}, which exceeds the cluster's limits", pending.binding.key());
                changedKeys.add(pending);
            }
        }
    }

    private List<Receipt> takeReceipts(int maxCount, GatewayStart history) throws SQLException {
        try {
            return cancellationCheck.releaseReceipts(link.takeReceipts(maxCount));
        } catch (ClientException error) {
            if (error.getCode() == ErrorCode.PRUNED && history.equals(HistoryDiscovery.REVOKED_HISTORY)) {
                isRevocationPruned = true;
                // The rows stay in the journal, so that a later session can still match each receipt in its order.
                for (PendingKey pending : table.listKeys()) {
                    prunedKeys.add(pending.binding.key());
                    removePrunedKey(pending);
                }
                return List.of();
            }
            if (error.getCode() == ErrorCode.PRUNED && canSkipReceipts(history)) {
                if (retainedReceipts == null) {
                    LOGGER.warn("Searching for retained receipts after the pruned ordinal={}", counters.nextOrdinal);
                    retainedReceipts =
                            new RetainedReceipts(context, history, counters.nextOrdinal, listDecidedKeys(history));
                }
                if (!retainedReceipts.isComplete()) {
                    return List.of();
                }
            }
            // If history ends before the pruned receipt, the next session's discovery decides.
            if (error.getCode() == ErrorCode.PRUNED
                    && (counters.nextOrdinal >= history.nextOrdinal() || skipPrunedReceipts(history))) {
                journal.commitChanges();
                throw new ClientException(
                        ErrorCode.UNAVAILABLE, error.getError().getMessage());
            }
            throw error;
        }
    }

    private boolean canSkipReceipts(GatewayStart history) {
        return lacksOnlyRowReceipts(history)
                || (history.nextOrdinal() > counters.nextOrdinal && fence.excludesLostKeys(history));
    }

    /** Whether signed pending rows account for every receipt up to the end of history. */
    private boolean lacksOnlyRowReceipts(GatewayStart history) {
        long missingCount = history.nextOrdinal() - counters.nextOrdinal;
        return missingCount > 0
                && missingCount
                        == listDecidedKeys(history).size()
                                + listTaggedKeys(history).size()
                && history.nextSequence() <= Math.min(counters.nextSequence, counters.signableEndSequence);
    }

    private List<PendingKey> listDecidedKeys(GatewayStart history) {
        return table.listKeys().stream()
                .filter(pending -> HistoryDiscovery.isFinal(pending.binding.sequence(), history))
                .toList();
    }

    private List<PendingKey> listTaggedKeys(GatewayStart history) {
        return table.listKeys().stream()
                .filter(pending ->
                        pending.hasOpenKeyTag && HistoryDiscovery.isFinal(pending.getLowestOpenSequence(), history))
                .toList();
    }

    /** Continues at the end of history if this journal has signed every missing number. A pruned outcome stays unknown. */
    private boolean skipPrunedReceipts(GatewayStart history) throws SQLException {
        boolean mayHideKeys = !canSkipReceipts(history);
        if (mayHideKeys) {
            if (history.nextOrdinal() <= counters.nextOrdinal
                    || history.nextSequence() > counters.ownFenceEndSequence) {
                return false;
            }
            // If the journal is a copy, another instance's instruction may have taken a number of the fence.
            unattributedEntries.recordEntry(history.nextOrdinal() - 1, System.currentTimeMillis());
            displaceRows();
            counters.missingFenceCount = 0;
            markDisplacedKeys();
            // That instance may have paid any pending key. The next session cancels their open numbers.
            journal.extendFence(counters.nextSequence);
        }
        List<PendingKey> taggedKeys = listTaggedKeys(history);
        taggedKeys.forEach(table::closeKeyTag);
        journal.updatePendingRows(taggedKeys.stream().map(PendingKey::toRow).toList());
        recordPrunedKeys(mayHideKeys ? table.listKeys() : listDecidedKeys(history), mayHideKeys);
        counters.nextOrdinal = history.nextOrdinal();
        return true;
    }

    private void recordPrunedKeys(List<PendingKey> keys, boolean mayHaveOtherSequence) throws SQLException {
        List<OutcomeRow> outcomes = new ArrayList<>();
        for (PendingKey pending : keys) {
            Receipt receipt = retainedReceipts == null ? null : retainedReceipts.findReceipt(pending);
            outcomes.add(new OutcomeRow(pending.binding, receipt, receipt == null && mayHaveOtherSequence));
            removePrunedKey(pending);
        }
        journal.removePendingRows(
                keys.stream().map(pending -> pending.binding.sequence()).toList());
        journal.addOutcomes(outcomes);
        LOGGER.warn(
                "The validators no longer retain the receipts of key_count={} pending keys",
                outcomes.stream().filter(row -> row.receipt() == null).count());
    }

    private void removePrunedKey(PendingKey pending) {
        table.removeKey(pending);
        pending.failWaiters("the validators have pruned receipts of the gateway key; ask for the key again");
    }

    private void recordReceipts(List<Receipt> receipts, GatewayStart history) throws SQLException {
        if (receipts.isEmpty()) {
            return;
        }
        List<PendingRow> taggedRows = new ArrayList<>();
        List<Long> removedSequences = new ArrayList<>();
        List<OutcomeRow> outcomes = new ArrayList<>();
        List<Receipt> orphans = new ArrayList<>();
        for (Receipt receipt : receipts) {
            EntryLeaf leaf = receipt.leaf();
            boolean isForeign = !leaf.kind().isRegistration() && checkEntry(receipt, history);
            for (PendingKey pending : listAffectedKeys(leaf)) {
                if (!isForeign) {
                    confirmedEndSequence = Math.max(confirmedEndSequence, pending.reservedEndSequence);
                }
                if (!isForeign && Tags.getKeyOffset(leaf) > 0) {
                    pacer.recordTag(pending, Math.min(counters.nextSequence, counters.signableEndSequence));
                    link.removeKey(pending);
                    table.closeKeyTag(pending);
                    counters.displacedUnsignedSequence =
                            Math.max(counters.displacedUnsignedSequence, pending.binding.sequence() + 1);
                    taggedRows.add(pending.toRow());
                    link.queueKey(pending);
                    continue;
                }
                table.removeKey(pending);
                link.removeKey(pending);
                removedSequences.add(pending.binding.sequence());
                if (isForeign) {
                    abandonKey(pending, leaf.sequence());
                } else if (pending.isDisplaced && leaf.kind() == EntryKind.REVOCATION) {
                    pending.failWaiters("another instance may have decided the key; submit it again");
                } else {
                    pacer.recordOutcome(pending);
                    pending.completeWaiters(receipt);
                    outcomes.add(new OutcomeRow(pending.binding, receipt, false));
                }
            }
            countDisplacingCancellation(leaf);
            if (leaf.kind() == EntryKind.REVOCATION) {
                counters.revocation = receipt;
            } else if (isForeign && !Tags.isUntaggedCancellation(leaf) && Tags.findKind(leaf) != Tags.Kind.SESSION) {
                orphans.add(receipt);
            }
            counters.nextOrdinal = leaf.ordinal() + 1;
        }
        journal.updatePendingRows(taggedRows);
        journal.removePendingRows(removedSequences);
        journal.addOutcomes(outcomes);
        Orphans.storeReceipts(journal, context.credentials().getClientId(), orphans);
        // The earlier of two clocks, so that one wrong clock cannot shorten the retention.
        long nowMillis = Math.min(
                System.currentTimeMillis(),
                receipts.get(receipts.size() - 1).checkpoint().header().timestampMillis());
        journal.removeOutcomes(
                nowMillis - context.journalSettings().keyRetention.toMillis(), 2 * receipts.size(), Tags::getKeyOffset);
    }

    /** Returns whether the entry is foreign. An active instance stops at one; its next start finds it again. */
    private boolean checkEntry(Receipt receipt, GatewayStart history) throws SQLException {
        EntryLeaf leaf = receipt.leaf();
        PendingKey pending = table.findBySequence(leaf.sequence());
        boolean isForeign = isForeign(receipt);
        if (isForeign && (phase == Phase.ACTIVE || fence.isSupersededBy(leaf))) {
            throw new IllegalStateException("sequence=" + leaf.sequence() + " at position=" + leaf.position()
                    + " is not from this journal; another process has used the gateway key");
        }
        if (isForeign && isAnotherFenceAboveOpenTags(leaf, history)) {
            displaceRows();
        }
        boolean mayBeForeign = (phase != Phase.ACTIVE && Tags.isUntaggedCancellation(leaf))
                ? (pending == null || isForeign) && !fence.mayBeOwnCancellation(leaf, pending, history)
                : isForeign;
        unattributedEntries.recordReceipt(receipt, mayBeForeign);
        if (isForeign && !fence.isInheritedTag(leaf)) {
            counters.foreignEndSequence = Math.max(counters.foreignEndSequence, leaf.sequence() + 1);
        }
        if (phase != Phase.ACTIVE) {
            fence.recordEntry(leaf, isForeign, history);
        }
        return isForeign;
    }

    /** The other journal has sealed its fence at this tag, so no key's tag that follows it may lead to an instruction. */
    private boolean isAnotherFenceAboveOpenTags(EntryLeaf leaf, GatewayStart history) {
        return Tags.findKind(leaf) == Tags.Kind.SESSION
                && !fence.isInheritedTag(leaf)
                && table.listKeys().stream()
                        .anyMatch(pending -> pending.hasOpenKeyTag
                                && !pending.isDisplaced
                                && !HistoryDiscovery.isFinal(pending.binding.sequence(), history));
    }

    private List<PendingKey> listAffectedKeys(EntryLeaf leaf) {
        if (leaf.kind().isRegistration()) {
            return leaf.kind() == EntryKind.REVOCATION ? table.listKeys() : List.of();
        }
        PendingKey pending = table.findBySequence(leaf.sequence());
        return pending == null ? List.of() : List.of(pending);
    }

    /** The key's true outcome may be under another number, so only the caller's retry can settle it. */
    private void abandonKey(PendingKey pending, long usedSequence) {
        pending.failWaiters("another instance has used sequence=" + usedSequence + "; submit the key again");
        LongStream.of(pending.getLowestOpenSequence(), pending.binding.sequence())
                .filter(sequence -> sequence != usedSequence)
                .forEach(link::addAbandonedSequence);
        if (!pending.isDisplaced) {
            displaceRows();
        }
    }

    /** Another journal has keys under these rows only if no foreign entry has made its fence longer, so that all of it is cancellations. */
    private void countDisplacingCancellation(EntryLeaf leaf) {
        if (counters.missingFenceCount > 0
                && leaf.sequence() < counters.displacedEndSequence
                && (Tags.isUntaggedCancellation(leaf) || Tags.findKind(leaf) == Tags.Kind.SESSION)
                && --counters.missingFenceCount == 0) {
            markDisplacedKeys();
        }
    }

    /** The other journal's fence ends with the numbers that this one could sign, so its later rows are still open. */
    private void markDisplacedKeys() {
        for (PendingKey pending : table.listKeys()) {
            if (pending.applyDisplacement(counters)) {
                link.queueKey(pending);
            }
        }
    }
}
