package org.nauset.protocol.block;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list of entries that holds only their runs, and creates an entry on access. A collection pause grows with the number
 * of live objects, and a block can have 100,000 entries (journal/entry-runs.md).
 */
public final class EntryList extends AbstractList<Entry> implements RandomAccess {
    private final List<EntryRun> runs;

    /** The index of each run's first entry, and then the size. */
    private final int[] firstIndexes;

    public EntryList(List<? extends EntryRun> runs) {
        this.runs = List.copyOf(runs);
        firstIndexes = new int[runs.size() + 1];
        for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
            firstIndexes[runIndex + 1] =
                    firstIndexes[runIndex] + this.runs.get(runIndex).getEntryCount();
        }
    }

    /** In any other kind of list, each entry is a run. */
    public static List<? extends EntryRun> listRuns(List<Entry> entries) {
        return entries instanceof EntryList list ? list.runs : entries;
    }

    @Override
    public Entry get(int index) {
        int result = Arrays.binarySearch(firstIndexes, Objects.checkIndex(index, size()));
        int runIndex = result >= 0 ? result : -result - 2;
        return runs.get(runIndex).getEntry(index - firstIndexes[runIndex]);
    }

    @Override
    public int size() {
        return firstIndexes[runs.size()];
    }
}
