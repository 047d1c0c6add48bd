package org.nauset.gateway.internal.session;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.JournalState;
import org.nauset.gateway.internal.port.JournalState.PrunedRange;
import org.nauset.gateway.internal.port.JournalState.UnknownEntries;

/** G6 and G7: the entries that may be a key's outcome, and whose keys the journal has not read. */
final class UnreadEntries {
    private @Nullable UnknownEntries unattributedEntries;

    /** Disjoint, by ascending ordinal. */
    private final List<PrunedRange> prunedRanges;

    UnreadEntries(JournalState state) {
        unattributedEntries = state.unattributedEntries();
        prunedRanges = new ArrayList<>(state.prunedRanges());
    }

    @Nullable
    UnknownEntries getUnattributedEntries() {
        return unattributedEntries;
    }

    List<PrunedRange> listPrunedRanges() {
        return List.copyOf(prunedRanges);
    }

    /** See {@link JournalState#findNewestEntries}. */
    @Nullable
    UnknownEntries findNewestEntries() {
        return JournalState.findNewestEntries(unattributedEntries, prunedRanges);
    }

    boolean hasEntryFrom(long ordinal) {
        return (unattributedEntries != null && unattributedEntries.endOrdinal() > ordinal)
                || prunedRanges.stream().anyMatch(range -> range.entries().endOrdinal() > ordinal);
    }

    void addUnattributedEntries(UnknownEntries added) {
        UnknownEntries known = unattributedEntries == null ? added : unattributedEntries;
        UnknownEntries newest = added.endMillis() > known.endMillis() ? added : known;
        unattributedEntries = new UnknownEntries(
                newest.ordinal(), Math.max(known.endOrdinal(), added.endOrdinal()), newest.endMillis());
    }

    /** Ranges may be merged, because reading a receipt twice changes nothing. */
    void addPrunedRange(PrunedRange added) {
        prunedRanges.add(added);
        prunedRanges.sort(Comparator.comparingLong(range -> range.entries().ordinal()));
        for (int index = 0; index + 1 < prunedRanges.size(); ) {
            PrunedRange lower = prunedRanges.get(index);
            PrunedRange upper = prunedRanges.get(index + 1);
            if (upper.entries().ordinal() < lower.entries().endOrdinal()
                    || prunedRanges.size() > JournalState.MAX_PRUNED_RANGE_COUNT) {
                prunedRanges.set(index, mergeRanges(lower, prunedRanges.remove(index + 1)));
            } else {
                index++;
            }
        }
    }

    /** Returns null unless a pruned range has ordinal. */
    @Nullable
    PrunedRange findPrunedRange(long ordinal) {
        return prunedRanges.stream()
                .filter(range -> range.entries().ordinal() <= ordinal
                        && ordinal < range.entries().endOrdinal())
                .findFirst()
                .orElse(null);
    }

    /** Removes the entry with ordinal from range. Its blockMillis bounds the block times of the entries before it. */
    void removeEntry(PrunedRange range, long ordinal, long blockMillis) {
        UnknownEntries entries = range.entries();
        prunedRanges.remove(range);
        for (UnknownEntries part : List.of(
                new UnknownEntries(entries.ordinal(), ordinal, Math.min(entries.endMillis(), blockMillis)),
                new UnknownEntries(ordinal + 1, entries.endOrdinal(), entries.endMillis()))) {
            if (part.ordinal() < part.endOrdinal()) {
                addPrunedRange(new PrunedRange(part, range.recordedMillis()));
            }
        }
    }

    /** No entry before endOrdinal has a block time after endMillis. */
    void limitEndMillis(long endOrdinal, long endMillis) {
        prunedRanges.replaceAll(range -> {
            UnknownEntries entries = range.entries();
            return entries.endOrdinal() > endOrdinal || entries.endMillis() <= endMillis
                    ? range
                    : new PrunedRange(
                            new UnknownEntries(entries.ordinal(), entries.endOrdinal(), endMillis),
                            range.recordedMillis());
        });
    }

    /**
     * Forgets the keys that entries before retentionStartMillis may have, like expired outcomes, so that a longer retention revives no
     * refusal. No key depends on a range that was recorded before that time, so it is no longer requested.
     */
    void applyRetention(long retentionStartMillis) {
        prunedRanges.replaceAll(range ->
                new PrunedRange(forgetExpiredKeys(range.entries(), retentionStartMillis), range.recordedMillis()));
        if (unattributedEntries != null) {
            unattributedEntries = forgetExpiredKeys(unattributedEntries, retentionStartMillis);
        }
        for (PrunedRange range : listPrunedRanges()) {
            if (range.recordedMillis() < retentionStartMillis) {
                prunedRanges.remove(range);
                addUnattributedEntries(range.entries());
            }
        }
    }

    private static UnknownEntries forgetExpiredKeys(UnknownEntries entries, long retentionStartMillis) {
        return entries.endMillis() < retentionStartMillis ? entries.withoutLostKeys() : entries;
    }

    private static PrunedRange mergeRanges(PrunedRange lower, PrunedRange upper) {
        return new PrunedRange(
                new UnknownEntries(
                        lower.entries().ordinal(),
                        Math.max(lower.entries().endOrdinal(), upper.entries().endOrdinal()),
                        Math.max(lower.entries().endMillis(), upper.entries().endMillis())),
                Math.max(lower.recordedMillis(), upper.recordedMillis()));
    }
}
