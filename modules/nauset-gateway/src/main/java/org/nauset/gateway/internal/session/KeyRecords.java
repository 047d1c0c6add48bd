package org.nauset.gateway.internal.session;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.EarlierRecords;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.JournalState;
import org.nauset.gateway.internal.port.JournalState.UnknownEntries;
import org.nauset.gateway.internal.port.OutcomeRow;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.port.RequestDigest;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.SessionStart;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** G2, G3, G6 and G7: applies the gateway's receipts to the journal's rows and counters. */
final class KeyRecords {
    private static final Logger LOGGER = LoggerFactory.getLogger(KeyRecords.class);
    private static final String REPEAT_MESSAGE = "the key is no longer pending; repeat the request for its outcome";

    private final InstanceContext context;
    private final HeldJournal journal;
    private final PendingTable table;
    private final Map<Bytes, OutcomeRow> unwrittenOutcomes = new LinkedHashMap<>();

    // The fields of JournalState.
    private long nextOrdinal;
    private long sessionNumber;
    private long nextSequence;
    private @Nullable UnknownEntries skippedEntries;
    private @Nullable UnknownEntries unattributedEntries;
    private @Nullable Receipt revocation;

    /** The block time of the last receipt. */
    private long receiptMillis;

    KeyRecords(InstanceContext context, HeldJournal journal, PendingTable table) {
        this.context = context;
        this.journal = journal;
        this.table = table;
        JournalState state = journal.getState();
        nextOrdinal = state.nextOrdinal();
        sessionNumber = state.sessionNumber();
        nextSequence = state.nextSequence();
        skippedEntries = state.skippedEntries();
        unattributedEntries = state.unattributedEntries();
        revocation = state.revocation();
    }

    long getNextOrdinal() {
        return nextOrdinal;
    }

    long getNextSequence() {
        return nextSequence;
    }

    @Nullable
    Receipt getRevocation() {
        return revocation;
    }

    /** Precedes every other use of receipt. The ordinals that it skips are pruned. */
    void advanceOrdinal(Receipt receipt) {
        EntryLeaf leaf = receipt.leaf();
        if (leaf.ordinal() < nextOrdinal && leaf.kind() != EntryKind.REVOCATION) {
            throw new IllegalStateException(
                    "a receipt has ordinal=" + leaf.ordinal() + "; expected at least " + nextOrdinal);
        }
        receiptMillis = getBlockMillis(receipt);
        if (leaf.ordinal() > nextOrdinal) {
            LOGGER.warn(
                    "The validators have pruned the receipts from ordinal={} to {}", nextOrdinal, leaf.ordinal() - 1);
            skippedEntries =
                    new UnknownEntries(skippedEntries == null ? nextOrdinal : skippedEntries.ordinal(), receiptMillis);
        }
        nextOrdinal = leaf.ordinal() + 1;
    }

    /**
     * G3: the receipt decides the key of requestDigest, whatever its sequence number. Callers need not wait for the commit,
     * because the cluster delivers the same receipt to the next instance.
     *
     * @param isNewestOfKey whether the key is known to have no later entry
     */
    void recordOutcome(Receipt receipt, RequestDigest requestDigest, boolean isNewestOfKey) throws JournalException {
        if (!requestDigest.getSecretId().equals(context.secret().getSecretId())) {
            recordUnattributedEntries(new UnknownEntries(receipt.leaf().ordinal(), receiptMillis));
            return;
        }
        PendingKey pending = table.findKey(requestDigest.getKeyDigest());
        PendingRow row = pending != null && pending.row.requestDigest().equals(requestDigest) ? pending.row : null;
        addOutcome(new OutcomeRow(
                requestDigest,
                receipt.leaf().sequence(),
                row == null ? null : row.deadline(),
                receipt,
                /* isRecovered= */ row == null,
                computeDecidedMillis()));
        if (pending != null) {
            table.removeKey(pending);
            if (isNewestOfKey || !mayBeReusedBy(receipt, context.clock().getWallMillis())) {
                pending.completeWaiters(receipt, requestDigest);
            } else {
                pending.failWaiters(REPEAT_MESSAGE);
            }
        }
    }

    void recordEarlierReceipt(Receipt receipt) throws JournalException {
        OptionalLong finalMillis = journal.getEarlierRecords()
                .recordReceipt(receipt, context.clock().getWallMillis());
        if (finalMillis.isPresent()) {
            recordUnattributedEntries(new UnknownEntries(receipt.leaf().ordinal(), finalMillis.getAsLong()));
        }
    }

    /** G2: the last receipt has opened this instance's session. The rows that remain have no entry, and never get one in an earlier session. */
    void startSession(SessionStart start) throws JournalException {
        if (skippedEntries != null) {
            resolveSkippedEntries(skippedEntries, start);
            skippedEntries = null;
        }
        closeEarlierSequences();
        sessionNumber = start.sessionId().number();
        table.renumberRows(start.firstSequence());
        nextSequence = start.firstSequence() + table.getCount();
    }

    /** A copy of this process may have used the session's numbers for keys that the journal lacks, so they account for no pruned entry. */
    void markSessionShared() {
        sessionNumber = 0;
    }

    /** No entry follows a revocation, so it decides every row that remains. */
    void recordRevocation(Receipt receipt) throws JournalException {
        if (skippedEntries != null) {
            recordUnattributedEntries(skippedEntries);
            skippedEntries = null;
        }
        closeEarlierSequences();
        revocation = receipt;
        for (PendingKey pending : table.listKeys()) {
            decideRow(pending, receipt);
            pending.completeWaiters(receipt, pending.row.requestDigest());
        }
    }

    /** G4: gives the unknown key of submission its one number in this session. */
    PendingKey addPendingKey(Request submission) {
        return table.addRow(new PendingRow(
                submission.key(),
                submission.requestDigest(),
                nextSequence++,
                Objects.requireNonNull(submission.submittedPayload()),
                submission.deadline(),
                submission.addressing(),
                /* isCancelRequested= */ false));
    }

    OutcomeRow addRevokedKey(Request submission) {
        OutcomeRow row = new OutcomeRow(
                submission.requestDigest(),
                nextSequence++,
                submission.deadline(),
                Objects.requireNonNull(revocation),
                /* isRecovered= */ false,
                computeDecidedMillis());
        addOutcome(row);
        return row;
    }

    /** Returns null if unknown keys are accepted. */
    @Nullable
    String describeRefusal() {
        if (unattributedEntries == null || unattributedEntries.endMillis() < computeRetentionStartMillis()) {
            return null;
        }
        return "unknown keys are refused until "
                + Instant.ofEpochMilli(unattributedEntries.endMillis()).plus(context.keyRetention())
                + ", because the journal cannot attribute the entry with ordinal=" + unattributedEntries.ordinal()
                + ", which may be a lost key's outcome";
    }

    /** Whether an unattributed entry may be a later use of the key that receipt has decided. */
    boolean mayHaveUnattributedReuse(Receipt receipt) {
        return unattributedEntries != null && mayBeReusedBy(receipt, unattributedEntries.endMillis());
    }

    /** Whether the retention of the key that receipt has decided may have ended by timeMillis. */
    boolean mayBeReusedBy(Receipt receipt, long timeMillis) {
        return getBlockMillis(receipt) + context.keyRetention().toMillis() < timeMillis;
    }

    /** Adds the changed rows to the journal's transaction. */
    void writeChanges() throws JournalException {
        table.writeChanges(journal);
        if (!unwrittenOutcomes.isEmpty()) {
            journal.putOutcomes(List.copyOf(unwrittenOutcomes.values()));
            journal.removeExpiredOutcomes(computeRetentionStartMillis(), 2 * unwrittenOutcomes.size());
            unwrittenOutcomes.clear();
        }
    }

    void commitChanges() throws JournalException {
        writeChanges();
        journal.commitChanges(new JournalState(
                nextOrdinal, sessionNumber, nextSequence, skippedEntries, unattributedEntries, revocation));
    }

    /** G6. */
    private void resolveSkippedEntries(UnknownEntries skipped, SessionStart start) throws JournalException {
        long openOrdinal = nextOrdinal - 1;
        long unusedSessionCount = start.sessionId().number() - start.usedSession() - 1;
        if (skipped.ordinal() >= openOrdinal - unusedSessionCount) {
            // They follow the last entry with a key.
            return;
        }
        if (start.usedSession() == sessionNumber && start.firstSequence() <= nextSequence) {
            // This journal has numbered each of their keys.
            markOutcomesUnknown(start.firstSequence());
        } else {
            recordUnattributedEntries(skipped);
        }
    }

    /** G7: entries may hold the outcome of any pending or unknown key. */
    private void recordUnattributedEntries(UnknownEntries entries) throws JournalException {
        markOutcomesUnknown(Long.MAX_VALUE);
        if (unattributedEntries == null || entries.endMillis() > unattributedEntries.endMillis()) {
            boolean wasRefusing = describeRefusal() != null;
            unattributedEntries = entries;
            if (!wasRefusing && describeRefusal() != null) {
                LOGGER.warn("{}; see \"Unattributed entries\" in docs/durable-gateway.md", describeRefusal());
            }
        }
    }

    /** The rows below endSequence are never signed again. A later receipt still decides them. */
    void markOutcomesUnknown(long endSequence) throws JournalException {
        removeEarlierKeys();
        List<PendingKey> unknownKeys = table.listKeys().stream()
                .filter(pending -> pending.row.sequence() < endSequence)
                .toList();
        for (PendingKey pending : unknownKeys) {
            decideRow(pending, null);
            pending.failWaiters(REPEAT_MESSAGE);
        }
        if (!unknownKeys.isEmpty()) {
            LOGGER.warn(
                    "Pruned or unattributed entries may hold the outcomes of key_count={} pending keys",
                    unknownKeys.size());
        }
    }

    private void closeEarlierSequences() throws JournalException {
        removeEarlierKeys();
        journal.getEarlierRecords().closeSequences(computeDecidedMillis());
    }

    /** Removes the rows that an entry of an earlier format has or may have decided. */
    private void removeEarlierKeys() throws JournalException {
        List<PendingKey> pendingKeys = table.listKeys();
        List<EarlierRecords.Query> queries = pendingKeys.stream()
                .map(pending -> new EarlierRecords.Query(pending.row.key(), pending.row.payload()))
                .toList();
        Map<String, EarlierRecords.Match> matches =
                journal.getEarlierRecords().findMatches(queries, context.clock().getWallMillis());
        for (PendingKey pending : pendingKeys) {
            EarlierRecords.Match match = matches.get(pending.row.key());
            if (match instanceof EarlierRecords.Ambiguous) {
                decideRow(pending, null);
                pending.failWaiters(REPEAT_MESSAGE);
            } else if (match instanceof EarlierRecords.Decided) {
                table.removeKey(pending);
                pending.failWaiters(REPEAT_MESSAGE);
            }
        }
    }

    private void decideRow(PendingKey pending, @Nullable Receipt receipt) {
        PendingRow row = pending.row;
        table.removeKey(pending);
        addOutcome(new OutcomeRow(
                row.requestDigest(),
                row.sequence(),
                row.deadline(),
                receipt,
                /* isRecovered= */ false,
                computeDecidedMillis()));
    }

    private void addOutcome(OutcomeRow row) {
        unwrittenOutcomes.put(row.getKeyDigest(), row);
    }

    /** The later of two clocks, so that one wrong clock cannot shorten the retention. */
    private long computeDecidedMillis() {
        return Math.max(context.clock().getWallMillis(), getNewestBlockMillis());
    }

    /** What was decided before this time is beyond the retention by both clocks. */
    private long computeRetentionStartMillis() {
        return Math.min(context.clock().getWallMillis(), getNewestBlockMillis())
                - context.keyRetention().toMillis();
    }

    private long getNewestBlockMillis() {
        BlockHeader header = context.cluster().getVerifiedHeader();
        return Math.max(receiptMillis, header == null ? 0 : header.timestampMillis());
    }

    private static long getBlockMillis(Receipt receipt) {
        return receipt.checkpoint().header().timestampMillis();
    }
}
