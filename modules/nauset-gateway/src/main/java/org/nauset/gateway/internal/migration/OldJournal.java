package org.nauset.gateway.internal.migration;

import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.LongStream;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.JournalState;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.gateway.internal.store.StatementCache;
import org.nauset.gateway.internal.store.StoredValues;
import org.nauset.gateway.internal.store.Totals;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The content of a journal of format 1 or 2. Those have no checksums, so it checks what is stored twice: the numbers of rows, the
 * keys in their index, the payloads' digests and the receipts. A journal that fails counts as one that has lost rows.
 */
public final class OldJournal {
    private static final Logger LOGGER = LoggerFactory.getLogger(OldJournal.class);
    private static final int TYPICAL_KEY_BYTES = 36;

    private final OldOutcomes oldOutcomes;
    private final Map<String, Object> counters;
    private final List<PendingRow> pendingRows = new ArrayList<>();
    private final List<KeyBinding> bindings = new ArrayList<>();
    /** For each pending key, the pending rows and outcomes that have it. */
    private final Map<String, Integer> rowCountsByKey = new HashMap<>();

    private final LongStream.Builder orphanSequences = LongStream.builder();
    private final Totals outcomeTotals;
    private long endMillis;
    /** The numbers of the pending rows and of their open tags. */
    private long openSequenceCount;
    /** The sum of the keys' hashes in the table, less that in its index. */
    private long keyHashDifference;

    private boolean isDamaged;

    /** Reads all but the outcomes' receipts, so that the other two tables can be replaced. */
    public OldJournal(StatementCache statements, OldOutcomes oldOutcomes, RequestSecret secret) throws SQLException {
        this.oldOutcomes = oldOutcomes;
        // The named column makes the query fail on format 3, whose format_version may be damaged.
        counters = statements
                .queryRows("SELECT *, next_ordinal FROM nauset_gateway WHERE id = 1", OldJournal::readColumns)
                .get(0);
        int maxPayloadBytes = statements
                .queryRows("SELECT max(length(payload)) FROM nauset_pending", row -> row.getInt(1))
                .get(0);
        long pendingCount = statements.scanRows(
                "SELECT * FROM nauset_pending", maxPayloadBytes, row -> addPendingRow(readColumns(row), secret));
        outcomeTotals = oldOutcomes.scanRows(this::addOutcome);
        statements.scanRows(
                "SELECT idempotency_key FROM nauset_outcomes ORDER BY idempotency_key",
                TYPICAL_KEY_BYTES,
                row -> keyHashDifference -= OldOutcomeRow.hashKey(Objects.requireNonNullElse(row.getString(1), "")));
        checkIntegrity(keyHashDifference == 0, "the index of idempotency_key differs from the rows");
        checkIntegrity(
                isFormat1()
                        || (getCounter("pending_count") == pendingCount
                                && getCounter("outcome_count") == outcomeTotals.rowCount()),
                "rows are missing");
    }

    public List<PendingRow> getPendingRows() {
        return pendingRows;
    }

    /**
     * Returns the counters of the current format. An unfinished fence is abandoned, because protocol version 4 skips every earlier envelope.
     *
     * @param target that of an empty journal
     */
    public JournalState convertRecords(EarlierEntries target, long firstOrdinal) throws SQLException, JournalException {
        MigrationState state = target.getState();
        state.oldOutcomeTotals = keyHashDifference == 0 ? outcomeTotals : null;
        state.oldOutcomeEndMillis = endMillis;
        state.hasUntaggedSession = isFormat1() || getCounter("has_untagged_session") != 0;
        copyOrphans(target);
        Bytes encodedRevocation = getBytes(counters, "revocation");
        Receipt revocation = oldOutcomes.verifyReceipt(encodedRevocation);
        checkIntegrity(revocation != null || encodedRevocation.isEmpty(), "the revocation's receipt is invalid");
        long nextOrdinal = getCounter("next_ordinal");
        // A higher ordinal would skip a pending row's receipt. The bound is exact unless a fence is unfinished.
        long maxOrdinal = openSequenceCount == 0
                ? Long.MAX_VALUE
                : firstOrdinal + getCounter("next_sequence") - openSequenceCount;
        checkIntegrity(nextOrdinal >= 0 && nextOrdinal <= maxOrdinal, "next_ordinal=" + nextOrdinal);
        if (!isDamaged && !isFormat1()) {
            state.ownFenceEndSequence = getCounter("own_fence_end_sequence");
            state.deferredStartSequence = getCounter("deferred_start_sequence");
            state.deferredEndSequence = getCounter("deferred_end_sequence");
            state.firstTagSequence = getCounter("first_tag_sequence");
            state.firstSessionTagSequence = getCounter("first_session_tag_sequence");
        }
        bindings.forEach(binding -> target.addBinding(
                rowCountsByKey.getOrDefault(binding.key(), 0) > 1 ? binding.markDuplicate() : binding));
        // If each of its numbers has a recorded receipt or a row, a pruned entry under one of them is that row's.
        boolean accountsForEveryNumber = !isDamaged
                && nextOrdinal == maxOrdinal
                && bindings.stream().noneMatch(binding -> isDisplaced(binding.sequence()))
                && pendingRows.size() == getCounter("pending_count");
        long unattributedMillis = getCounter("unattributed_millis");
        return new JournalState(
                isDamaged ? firstOrdinal : nextOrdinal,
                0,
                accountsForEveryNumber ? Math.min(getCounter("next_sequence"), getCounter("signable_end_sequence")) : 0,
                null,
                unattributedMillis == 0
                        ? null
                        : new JournalState.UnknownEntries(getCounter("unattributed_ordinal"), unattributedMillis),
                isDamaged ? null : revocation);
    }

    private void addPendingRow(Map<String, Object> row, RequestSecret secret) {
        String key = String.valueOf(row.get("idempotency_key"));
        long sequence = getNumber(row, "sequence");
        openSequenceCount += getNumber(row, "open_tag_offset") > 0 ? 2 : 1;
        Bytes payload = getBytes(row, "payload");
        Digest payloadDigest = EntryLeaf.computePayloadDigest(payload);
        if (!checkIntegrity(
                        payloadDigest.toBytes().equals(getBytes(row, "payload_digest")),
                        "the payload with sequence=" + sequence + " has another digest")
                || !checkIntegrity(
                        row.containsKey("idempotency_key")
                                && StandardCharsets.US_ASCII.newEncoder().canEncode(key),
                        "the key with sequence=" + sequence + " is not ASCII")) {
            return;
        }
        rowCountsByKey.merge(key, 1, Integer::sum);
        Instant deadline = StoredValues.decodeDeadline(getNumber(row, "deadline_millis"));
        boolean isCancelRequested = getNumber(row, "is_cancel_requested") != 0;
        // The column is null until the cancellation is signed.
        boolean isUntagged = isFormat1()
                || (row.containsKey("is_cancellation_tagged")
                        && getNumber(row, "is_cancellation_tagged") == 0
                        && sequence < getCounter("signable_end_sequence"));
        addBinding(new KeyBinding(
                key,
                sequence,
                payloadDigest,
                deadline,
                (int) getNumber(row, "open_tag_offset"),
                isCancelRequested && isUntagged && !isDisplaced(sequence),
                /* isDuplicate= */ false));
        // The caller of a displaced key was told to submit it again.
        if (!isDisplaced(sequence)) {
            pendingRows.add(new PendingRow(
                    key, secret.computeRequestDigest(key, payload), sequence, payload, deadline, isCancelRequested));
        }
    }

    private void addOutcome(OldOutcomeRow row) {
        keyHashDifference += OldOutcomeRow.hashKey(row.key());
        rowCountsByKey.computeIfPresent(row.key(), (key, rowCount) -> rowCount + 1);
        endMillis = Math.max(endMillis, row.decidedMillis());
        if (row.receiptBytes() == 0 && row.payloadDigest().getLength() == Digest.SIZE_BYTES) {
            // Its receipt counted as pruned, but an archive may still serve it.
            addBinding(new KeyBinding(
                    row.key(),
                    row.sequence(),
                    Digest.decode(row.payloadDigest()),
                    StoredValues.decodeDeadline(row.deadlineMillis()),
                    0,
                    /* isCancelledWithoutTag= */ false,
                    /* isDuplicate= */ false));
        } else if (row.isRecovered() || row.key().isEmpty()) {
            orphanSequences.add(row.sequence());
        }
    }

    /** Every entry under the number of a row that was displaced before it could be signed is another journal's. */
    private void addBinding(KeyBinding binding) {
        if (!isDisplaced(binding.sequence())
                || getCounter("missing_fence_count") != 0
                || binding.sequence() - binding.openTagOffset() < getCounter("displaced_unsigned_sequence")) {
            bindings.add(binding);
        }
    }

    private void copyOrphans(EarlierEntries target) throws SQLException, JournalException {
        long[] sequences = orphanSequences.build().sorted().toArray();
        for (int start = 0; start < sequences.length; start += StatementCache.MAX_LIST_LENGTH) {
            List<Long> page = Arrays.stream(
                            sequences, start, Math.min(sequences.length, start + StatementCache.MAX_LIST_LENGTH))
                    .boxed()
                    .toList();
            List<Receipt> receipts = oldOutcomes.readRows(page).values().stream()
                    .map(stored -> oldOutcomes.verifyReceipt(stored.encodedReceipt()))
                    .filter(Objects::nonNull)
                    .toList();
            checkIntegrity(
                    receipts.stream()
                            .map(receipt -> receipt.leaf().sequence())
                            .toList()
                            .equals(page),
                    "a receipt from sequence=" + page.get(0) + " on is invalid");
            target.importOrphans(receipts, endMillis);
        }
    }

    /** Whether another journal has replaced this one while the row was pending. */
    private boolean isDisplaced(long sequence) {
        return sequence < getCounter("displaced_end_sequence");
    }

    private boolean isFormat1() {
        return !counters.containsKey("outcome_count");
    }

    private boolean checkIntegrity(boolean isIntact, String evidence) {
        if (!isIntact && !isDamaged) {
            LOGGER.warn("The journal is damaged, so it is rebuilt from the receipts: {}", evidence);
            isDamaged = true;
        }
        return isIntact;
    }

    private long getCounter(String column) {
        return getNumber(counters, column);
    }

    /** A column that format 1 lacks is 0, and so is false. */
    private static long getNumber(Map<String, Object> row, String column) {
        Object value = row.get(column);
        if (value instanceof Boolean isSet) {
            return isSet ? 1 : 0;
        }
        return value instanceof Number number ? number.longValue() : 0;
    }

    private static Bytes getBytes(Map<String, Object> row, String column) {
        return row.get(column) instanceof byte[] bytes ? Bytes.wrap(bytes) : Bytes.EMPTY;
    }

    /** Omits the null values. */
    private static Map<String, Object> readColumns(ResultSet row) throws SQLException {
        Map<String, Object> values = new HashMap<>();
        ResultSetMetaData columns = row.getMetaData();
        for (int index = 1; index <= columns.getColumnCount(); index++) {
            Object value = row.getObject(index);
            if (value != null) {
                values.put(columns.getColumnName(index), value);
            }
        }
        return values;
    }
}
