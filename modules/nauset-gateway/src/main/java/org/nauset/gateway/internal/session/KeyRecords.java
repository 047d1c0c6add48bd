package org.nauset.gateway.internal.session;

import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.EarlierRecords;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.JournalState;
import org.nauset.gateway.internal.port.JournalState.PrunedRange;
import org.nauset.gateway.internal.port.JournalState.UnknownEntries;
import org.nauset.gateway.internal.port.OutcomeRow;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.port.RequestDigest;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.WireFormat;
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
    private final KeyRetention retention;
    private final Map<Bytes, OutcomeRow> unwrittenOutcomes = new LinkedHashMap<>();

    /** The receipts without a pending row, by key digest. The journal may have their outcomes, or later ones. */
    private final Map<Bytes, Receipt> recoveredReceipts = new LinkedHashMap<>();

    // The fields of JournalState.
    private long nextOrdinal;
    private long sessionNumber;
    private long nextSequence;
    private @Nullable UnknownEntries skippedEntries;
    private final UnreadEntries unreadEntries;
    private @Nullable Receipt revocation;

    /** The gateway's next ordinal once each number that this journal has given out in its open session is final. */
    private final AtomicLong maxNextOrdinal = new AtomicLong();

    KeyRecords(InstanceContext context, HeldJournal journal, PendingTable table) {
        this.context = context;
        this.journal = journal;
        this.table = table;
        retention = new KeyRetention(context);
        JournalState state = journal.getState();
        nextOrdinal = state.nextOrdinal();
        sessionNumber = state.sessionNumber();
        nextSequence = state.nextSequence();
        skippedEntries = state.skippedEntries();
        unreadEntries = new UnreadEntries(state);
        revocation = state.revocation();
    }

    long getNextOrdinal() {
        return nextOrdinal;
    }

    /** Thread-safe. */
    long getMaxNextOrdinal() {
        return maxNextOrdinal.get();
    }

    long getSessionNumber() {
        return sessionNumber;
    }

    long getNextSequence() {
        return nextSequence;
    }

    @Nullable
    Receipt getRevocation() {
        return revocation;
    }

    KeyRetention getRetention() {
        return retention;
    }

    List<PrunedRange> listPrunedRanges() {

        return unreadEntries.listPrunedRanges();
    }

    /** Precedes every other use of receipt. The ordinals that it skips are pruned, and have no block time after prunedEndMillis. */
    void advanceOrdinal(Receipt receipt, long prunedEndMillis) {
        EntryLeaf leaf = receipt.leaf();
        if (leaf.ordinal() < nextOrdinal && leaf.kind() != EntryKind.REVOCATION) {
            throw new IllegalStateException(
                    "a receipt has ordinal=" + leaf.ordinal() + "; expected at least " + nextOrdinal);
        }
        retention.recordReceipt(receipt);
        if (leaf.ordinal() > nextOrdinal) {
            LOGGER.warn(
                    "The validators have pruned the receipts from ordinal={} to {}", nextOrdinal, leaf.ordinal() - 1);
            skipEntries(leaf.ordinal(), Math.min(prunedEndMillis, KeyRetention.getBlockMillis(receipt)));
        }
        nextOrdinal = leaf.ordinal() + 1;
    }

    /** The entries up to lastExpired count as pruned. */
    void skipExpiredEntries(Receipt lastExpired) {
        LOGGER.info(
                "Skipping the receipts from ordinal={} to {}, which are beyond the key retention",
                nextOrdinal,
                lastExpired.leaf().ordinal());
        skipEntries(lastExpired.leaf().ordinal() + 1, retention.computeFinalMillis(lastExpired));
    }

    /**
     * G3: the receipt decides the key of requestDigest, whatever its sequence number, unless it precedes the key's acceptance.
     * Callers need not wait for the commit, because the cluster delivers the same receipt to the next instance.
     *
     * @param isNewestOfKey whether the key is known to have no later entry
     */
    void recordOutcome(Receipt receipt, RequestDigest requestDigest, boolean isNewestOfKey) throws JournalException {
        long ordinal = receipt.leaf().ordinal();
        PendingKey pending = table.findKey(requestDigest.getKeyDigest());
        if (!hasOwnSecret(requestDigest)) {
            recordUnattributedEntries(new UnknownEntries(ordinal, retention.computeFinalMillis(receipt)));
        } else if (pending == null) {
            recoveredReceipts.put(requestDigest.getKeyDigest(), receipt);
        } else if (mayBeEarlierUse(receipt, pending.row.minOrdinal(), pending.row.sequence())) {
            abandonRow(pending, ordinal + 1, /* mayRepeat= */ false);
        } else if (ordinal >= pending.row.minOrdinal()) {
            OutcomeRow outcome = createOutcome(receipt, pending.row.requestDigest(), pending.row.deadline());
            // The row may be that of a backup, whose caller got this outcome long ago.
            addOutcome(isNewestOfKey ? outcome : outcome.markReplayed());
            table.removeKey(pending);
            if (isNewestOfKey
                    || !retention.mayBeReusedBy(receipt, context.clock().getWallMillis())) {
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

    /** Records a receipt that may have counted as pruned. Every row that it can have decided has an unknown outcome by now. */
    void recordPrunedReceipt(Receipt receipt) {
        EntryLeaf leaf = receipt.leaf();
        PrunedRange range = unreadEntries.findPrunedRange(leaf.ordinal());
        if (range == null) {
            return;
        }
        boolean hasDigest = leaf.attributes().hasSessionRequestDigest();
        if (hasDigest && hasOwnSecret(getRequestDigest(receipt))) {
            recoveredReceipts.merge(
                    getRequestDigest(receipt).getKeyDigest(),
                    receipt,
                    (known, added) -> known.leaf().ordinal() > leaf.ordinal() ? known : added);
        } else if (hasDigest || (leaf.kind().usesGatewaySequence() && leaf.format() == WireFormat.V1)) {
            // The tags of an earlier format can be read only in the order of all entries.
            unreadEntries.addUnattributedEntries(new UnknownEntries(
                    leaf.ordinal(), range.entries().endMillis() == 0 ? 0 : retention.computeFinalMillis(receipt)));
        }
        unreadEntries.removeEntry(range, leaf.ordinal(), KeyRetention.getBlockMillis(receipt));
    }

    /** No entry before endOrdinal has a block time after endMillis. */
    void recordPrunedEndMillis(long endOrdinal, long endMillis) {
        unreadEntries.limitEndMillis(endOrdinal, endMillis);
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
        maxNextOrdinal.set(nextOrdinal + table.getCount());
    }

    /** A copy of this process may have used the session's numbers for keys that the journal lacks, so they account for no pruned entry. */
    void markSessionShared() {
        sessionNumber = 0;
    }

    /** No entry follows a revocation, so it decides every row that remains. */
    void recordRevocation(Receipt receipt) throws JournalException {
        if (skippedEntries != null) {
            recordPrunedRange(skippedEntries, Long.MAX_VALUE);
            skippedEntries = null;
        }
        closeEarlierSequences();
        revocation = receipt;
        for (PendingKey pending : table.listKeys()) {
            PendingRow row = pending.row;
            table.removeKey(pending);
            addRevokedOutcome(row.requestDigest(), row.sequence(), row.deadline());
            pending.completeWaiters(receipt, row.requestDigest());
        }
    }

    /** The gateway key is revoked, and the entries from the next ordinal on are pruned. */
    void recordPrunedRevocation() throws JournalException {
        abandonRows(Long.MAX_VALUE, Long.MAX_VALUE);
    }

    /** G4: gives the unknown key of submission its one number in this session. */
    PendingKey addPendingKey(Request submission) {
        maxNextOrdinal.incrementAndGet();
        return table.addRow(new PendingRow(
                submission.key(),
                submission.requestDigest(),
                nextSequence++,
                Objects.requireNonNull(submission.submittedPayload()),
                submission.deadline(),
                submission.addressing(),
                /* isCancelRequested= */ false,
                nextOrdinal));
    }

    OutcomeRow addRevokedKey(Request submission) {
        return addRevokedOutcome(submission.requestDigest(), nextSequence++, submission.deadline());
    }

    /** Returns null if unknown keys are accepted. */
    @Nullable
    String describeRefusal() {
        UnknownEntries newest = unreadEntries.findNewestEntries();
        if (newest == null || newest.endMillis() < retention.computeStartMillis()) {
            return null;
        }
        return "unknown keys are refused until " + retention.computeEndTime(newest.endMillis())
                + ", because the journal cannot attribute the entry with ordinal=" + newest.ordinal()
                + ", which may be a lost key's outcome";
    }

    /** Whether an unattributed entry may be a later use of the key that receipt has decided. */
    boolean mayHaveUnattributedReuse(Receipt receipt) {
        UnknownEntries newest = unreadEntries.findNewestEntries();
        return newest != null && retention.mayBeReusedBy(receipt, newest.endMillis());
    }

    /** Whether the journal has read every entry that may be the unknown outcome of row, provided that it has read the newest one. */
    boolean isProvenUnpaid(OutcomeRow row) {
        return row.mayRepeat() && !unreadEntries.hasEntryFrom(row.minOrdinal());
    }

    /** Adds the changed rows to the journal's transaction. */
    void writeChanges() throws JournalException {
        table.writeChanges(journal);
        addRecoveredOutcomes();
        if (!unwrittenOutcomes.isEmpty()) {
            journal.putOutcomes(List.copyOf(unwrittenOutcomes.values()));
            journal.removeExpiredOutcomes(retention.computeStartMillis(), 2 * unwrittenOutcomes.size());
            unwrittenOutcomes.clear();
        }
    }

    void commitChanges() throws JournalException {
        writeChanges();
        unreadEntries.applyRetention(retention.computeStartMillis());
        journal.commitChanges(new JournalState(
                nextOrdinal,
                sessionNumber,
                nextSequence,
                skippedEntries,
                unreadEntries.getUnattributedEntries(),
                unreadEntries.listPrunedRanges(),
                revocation));
    }

    private void skipEntries(long endOrdinal, long endMillis) {
        skippedEntries = new UnknownEntries(
                skippedEntries == null ? nextOrdinal : skippedEntries.ordinal(), endOrdinal, endMillis);
        nextOrdinal = endOrdinal;
    }

    /** A receipt that is read again replaces neither its own outcome nor that of a later use of its key. */
    private void addRecoveredOutcomes() throws JournalException {
        Map<Bytes, OutcomeRow> storedRows = new HashMap<>();
        journal.findOutcomes(List.copyOf(recoveredReceipts.keySet()))
                .forEach(row -> storedRows.put(row.getKeyDigest(), row));
        recoveredReceipts.forEach((keyDigest, receipt) -> {
            OutcomeRow known = unwrittenOutcomes.getOrDefault(keyDigest, storedRows.get(keyDigest));
            if (known == null) {
                addOutcome(createRecoveredOutcome(receipt));
            } else if (receipt.leaf().ordinal() >= known.minOrdinal()
                    && !mayBeEarlierUse(receipt, known.minOrdinal(), known.sequence())) {
                boolean isAwaited = known.receipt() == null && known.decidedMillis() >= retention.computeStartMillis();
                addOutcome(
                        isAwaited
                                ? createOutcome(receipt, known.requestDigest(), known.deadline())
                                        .markReplayed()
                                : createRecoveredOutcome(receipt));
            }
        });
        recoveredReceipts.clear();
    }

    /** @param acceptedDigest that of the submission for which the journal has waited */
    private OutcomeRow createOutcome(Receipt receipt, RequestDigest acceptedDigest, @Nullable Instant deadline) {
        return acceptedDigest.equals(getRequestDigest(receipt))
                ? new OutcomeRow(
                        acceptedDigest,
                        receipt.leaf().sequence(),
                        deadline,
                        receipt,
                        /* isRecovered= */ false,
                        retention.computeDecidedMillis())
                : createRecoveredOutcome(receipt);
    }

    private OutcomeRow createRecoveredOutcome(Receipt receipt) {
        return new OutcomeRow(
                getRequestDigest(receipt),
                receipt.leaf().sequence(),
                null,
                receipt,
                /* isRecovered= */ true,
                retention.computeFinalMillis(receipt));
    }

    private OutcomeRow addRevokedOutcome(RequestDigest requestDigest, long sequence, @Nullable Instant deadline) {
        OutcomeRow row = new OutcomeRow(
                requestDigest,
                sequence,
                deadline,
                Objects.requireNonNull(revocation),
                /* isRecovered= */ false,
                retention.computeDecidedMillis());
        addOutcome(row);
        return row;
    }

    /** Without a row's minOrdinal, an entry with a lower number that is beyond the retention may or may not be its own. */
    private boolean mayBeEarlierUse(Receipt receipt, long minOrdinal, long sequence) {
        return minOrdinal == PendingRow.UNKNOWN_ORDINAL
                && receipt.leaf().sequence() < sequence
                && retention.mayBeReusedBy(receipt, retention.computeDecidedMillis());
    }

    /** G6. */
    private void resolveSkippedEntries(UnknownEntries skipped, SessionStart start) throws JournalException {
        long openOrdinal = nextOrdinal - 1;
        long unusedSessionCount = start.sessionId().number() - start.usedSession() - 1;
        if (skipped.ordinal() >= openOrdinal - unusedSessionCount
                || (start.usedSession() == 0 && !journal.getEarlierRecords().mayHaveEntries())) {
            // They follow the last entry with a key, or no entry has one.
            return;
        }
        if (start.usedSession() == sessionNumber && start.firstSequence() <= nextSequence) {
            // This journal has numbered each of their keys.
            recordPrunedRange(new UnknownEntries(skipped.ordinal(), skipped.endOrdinal(), 0), start.firstSequence());
        } else {
            recordPrunedRange(skipped, Long.MAX_VALUE);
        }
    }

    /** The pruned entries may hold the outcome of any row below endSequence. They are requested again if a key depends on them. */
    private void recordPrunedRange(UnknownEntries entries, long endSequence) throws JournalException {
        boolean wasRefusing = describeRefusal() != null;
        if (abandonRows(entries.endOrdinal(), endSequence) > 0
                || entries.endMillis() >= retention.computeStartMillis()) {
            unreadEntries.addPrunedRange(new PrunedRange(entries, retention.computeDecidedMillis()));
        } else {
            unreadEntries.addUnattributedEntries(entries);
        }
        logNewRefusal(wasRefusing);
    }

    /** G7: entries may hold the outcome of any pending or unknown key. */
    private void recordUnattributedEntries(UnknownEntries entries) throws JournalException {
        boolean wasRefusing = describeRefusal() != null;
        abandonRows(entries.endOrdinal(), Long.MAX_VALUE);
        unreadEntries.addUnattributedEntries(entries);
        logNewRefusal(wasRefusing);
    }

    private void logNewRefusal(boolean wasRefusing) {
        if (!wasRefusing && describeRefusal() != null) {
            LOGGER.warn("{}; see \"Unattributed entries\" in docs/durable-gateway.md", describeRefusal());
        }
    }

    /**
     * The rows below endSequence that an entry below endOrdinal may have decided are never signed again. A later receipt still
     * decides them. Returns their number.
     */
    private int abandonRows(long endOrdinal, long endSequence) throws JournalException {
        removeEarlierKeys();
        List<PendingKey> unknownKeys = table.listKeys().stream()
                .filter(pending -> pending.row.minOrdinal() < endOrdinal && pending.row.sequence() < endSequence)
                .toList();
        for (PendingKey pending : unknownKeys) {
            abandonRow(pending, pending.row.minOrdinal(), /* mayRepeat= */ !pending.row.isCancelRequested());
        }
        if (!unknownKeys.isEmpty()) {
            LOGGER.warn(
                    "Pruned or unattributed entries may hold the outcomes of key_count={} pending keys",
                    unknownKeys.size());
        }
        return unknownKeys.size();
    }

    private void closeEarlierSequences() throws JournalException {
        removeEarlierKeys();
        journal.getEarlierRecords().closeSequences(retention.computeDecidedMillis());
    }

    /** Removes the rows that an entry of an earlier format has or may have decided. Every such entry precedes a known minOrdinal. */
    private void removeEarlierKeys() throws JournalException {
        List<PendingKey> pendingKeys = table.listKeys().stream()
                .filter(pending -> pending.row.minOrdinal() == PendingRow.UNKNOWN_ORDINAL)
                .toList();
        List<EarlierRecords.Query> queries = pendingKeys.stream()
                .map(pending -> new EarlierRecords.Query(pending.row.key(), pending.row.payload()))
                .toList();
        Map<String, EarlierRecords.Match> matches = journal.getEarlierRecords().findMatches(queries, Long.MIN_VALUE);
        for (PendingKey pending : pendingKeys) {
            EarlierRecords.Match match = matches.get(pending.row.key());
            if (match instanceof EarlierRecords.Ambiguous) {
                abandonRow(pending, PendingRow.UNKNOWN_ORDINAL, /* mayRepeat= */ false);
            } else if (match instanceof EarlierRecords.Decided decided) {
                removeEarlierKey(pending, decided);
            }
        }
    }

    /** The match may expire before the row's caller has seen it, so the row leaves an outcome for a whole retention. */
    private void removeEarlierKey(PendingKey pending, EarlierRecords.Decided decided) {
        Receipt receipt = decided.receipt();
        abandonRow(
                pending,
                receipt != null && mayBeEarlierUse(receipt, pending.row.minOrdinal(), pending.row.sequence())
                        ? receipt.leaf().ordinal() + 1
                        : PendingRow.UNKNOWN_ORDINAL,
                /* mayRepeat= */ false);
    }

    /** See {@link OutcomeRow} for the parameters. */
    private void abandonRow(PendingKey pending, long minOrdinal, boolean mayRepeat) {
        PendingRow row = pending.row;
        table.removeKey(pending);
        addOutcome(new OutcomeRow(
                row.requestDigest(),
                row.sequence(),
                row.deadline(),
                null,
                /* isRecovered= */ false,
                retention.computeDecidedMillis(),
                minOrdinal,
                mayRepeat,
                /* isReplayed= */ false));
        pending.failWaiters(REPEAT_MESSAGE);
    }

    private void addOutcome(OutcomeRow row) {
        unwrittenOutcomes.put(row.getKeyDigest(), row);
    }

    private boolean hasOwnSecret(RequestDigest requestDigest) {
        return requestDigest.getSecretId().equals(context.secret().getSecretId());
    }

    private static RequestDigest getRequestDigest(Receipt receipt) {
        return new RequestDigest(receipt.leaf().attributes().getRequestDigest());
    }
}
