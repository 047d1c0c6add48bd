package org.nauset.gateway.internal.port;

import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.Receipt;

/**
 * The journal's counters.
 *
 * @param nextOrdinal every receipt below it is recorded or skipped
 * @param sessionNumber the session in which the pending rows are numbered; 0 before the first, or if the journal may lack some of its keys
 * @param nextSequence that session has signed neither this number nor a higher one
 * @param skippedEntries the pruned entries since the journal's last session start, with the first one's ordinal. The next
 *     session start shows whether they may hold a key.
 * @param unattributedEntries the entries that may be a key's outcome, and that are not read again
 * @param prunedRanges the entries that may be a key's outcome, and that an archive may still deliver
 * @param revocation the receipt of the gateway key's revocation
 */
public record JournalState(
        long nextOrdinal,
        long sessionNumber,
        long nextSequence,
        @Nullable UnknownEntries skippedEntries,
        @Nullable UnknownEntries unattributedEntries,
        List<PrunedRange> prunedRanges,
        @Nullable Receipt revocation) {
    public static final int MAX_PRUNED_RANGE_COUNT = 16;

    /**
     * Entries whose keys the journal does not know.
     *
     * @param ordinal that of one of them
     * @param endOrdinal all have lower ordinals
     * @param endMillis none of them that may have a lost key has a later block time; 0 if none may have one
     */
    public record UnknownEntries(long ordinal, long endOrdinal, long endMillis) {
        public UnknownEntries(long ordinal, long endMillis) {
            this(ordinal, ordinal + 1, endMillis);
        }

        public UnknownEntries withoutLostKeys() {
            return new UnknownEntries(ordinal, endOrdinal, 0);
        }
    }

    /**
     * @param entries with the first one's ordinal
     * @param recordedMillis the range is requested again for one key retention from this time
     */
    public record PrunedRange(UnknownEntries entries, long recordedMillis) {}

    public JournalState {
        prunedRanges = List.copyOf(prunedRanges);
    }

    /** A state without pruned ranges. */
    public JournalState(
            long nextOrdinal,
            long sessionNumber,
            long nextSequence,
            @Nullable UnknownEntries skippedEntries,
            @Nullable UnknownEntries unattributedEntries,
            @Nullable Receipt revocation) {
        this(nextOrdinal, sessionNumber, nextSequence, skippedEntries, unattributedEntries, List.of(), revocation);
    }

    /** @param firstOrdinal 0 for a gateway of the genesis, and otherwise 1, which follows its enrolment */
    public static JournalState createEmpty(long firstOrdinal) {
        return new JournalState(firstOrdinal, 0, 0, null, null, null);
    }

    /** Returns the entries with the latest endMillis, for which unknown keys are refused, or null if none may have a lost key. */
    public static @Nullable UnknownEntries findNewestEntries(
            @Nullable UnknownEntries unattributedEntries, List<PrunedRange> prunedRanges) {
        return Stream.concat(
                        Stream.ofNullable(unattributedEntries),
                        prunedRanges.stream().map(PrunedRange::entries))
                .filter(entries -> entries.endMillis() != 0)
                .max(Comparator.comparingLong(UnknownEntries::endMillis))
                .orElse(null);
    }

    /** The state after an operator has declared that no caller will repeat a lost key. */
    public JournalState withoutLostKeys() {
        return new JournalState(
                nextOrdinal,
                sessionNumber,
                nextSequence,
                skippedEntries,
                unattributedEntries == null ? null : unattributedEntries.withoutLostKeys(),
                prunedRanges.stream()
                        .map(range -> new PrunedRange(range.entries().withoutLostKeys(), range.recordedMillis()))
                        .toList(),
                revocation);
    }
}
