package org.nauset.storage.index;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Digest;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.log.SegmentTable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds an entry's position by ordinal or sequence number. A segment's postings move from memory to its index file when
 * it is sealed. Each complete group of 16, 256, ... segments has a summary with one range per client, so a lookup reads
 * at most 15 files per level unless ranges overlap. Lookups are thread-safe; everything else runs on the index executor.
 */
public final class EntryIndex {
    private static final Logger LOGGER = LoggerFactory.getLogger(EntryIndex.class);

    private final StoreFiles files;
    private final Catalog catalog;
    private final SegmentIndexes indexes;
    private final NavigableMap<Long, MemoryRun> memoryRuns = new ConcurrentSkipListMap<>();
    private final Set<Long> summaryNumbers = new ConcurrentSkipListSet<>();
    private volatile long lastIndexedSegment;

    public EntryIndex(StoreFiles files, Catalog catalog, long lastIndexedSegment) throws IOException {
        this.files = files;
        this.catalog = catalog;
        this.indexes = new SegmentIndexes(files, catalog);
        this.lastIndexedSegment = lastIndexedSegment;
        summaryNumbers.addAll(files.listNumbers(FileKind.SUMMARY));
    }

    /** Deletes the summaries of groups that end outside firstSegment to lastSegment. */
    public static void deleteSummariesOutside(StoreFiles files, long firstSegment, long lastSegment)
            throws IOException {
        for (long number : files.listNumbers(FileKind.SUMMARY)) {
            long groupEnd = SegmentGroup.decodeFileNumber(number).getLastSegment();
            if (groupEnd < firstSegment || groupEnd > lastSegment) {
                files.deleteFile(FileKind.SUMMARY, number);
            }
        }
    }

    /** Takes a sealed segment without an index file. A lookup that reaches it builds the index. */
    public void deferIndex(SegmentTable table) {
        indexes.deferIndex(table);
    }

    public void buildDeferredIndex() throws IOException {
        indexes.buildDeferredIndex();
    }

    public void addEntries(long segment, List<Entry> entries) {
        memoryRuns.computeIfAbsent(segment, number -> new MemoryRun()).addEntries(entries);
    }

    /** Writes the index file of a sealed, durable segment. */
    public void sealSegment(SegmentTable table) throws IOException {
        indexes.writeIndex(table, memoryRuns.getOrDefault(table.number(), new MemoryRun()));
        lastIndexedSegment = table.number();
        memoryRuns.remove(table.number());
    }

    /** Deletes the summaries of removed segments, writes one missing summary, and returns false if none was missing. */
    public boolean updateSummaries() throws IOException {
        long firstSegment = catalog.getRetained().firstSegment();
        for (long number : List.copyOf(summaryNumbers)) {
            if (SegmentGroup.decodeFileNumber(number).getLastSegment() < firstSegment) {
                summaryNumbers.remove(number);
                files.deleteFile(FileKind.SUMMARY, number);
            }
        }
        try {
            return writeMissingSummary(SegmentGroup.ROOT);
        } catch (DamageException damage) {
            if (damage.getKind() != FileKind.SUMMARY) {
                throw damage;
            }
            discardSummary(damage);
            return true;
        }
    }

    /** The result may be the position of a block that has been lost or removed. */
    public long findPosition(EntryKey key) throws IOException {
        for (MemoryRun run : memoryRuns.descendingMap().values()) {
            long position = run.findPosition(key);
            if (position != BlockArchive.NOT_FOUND) {
                return position;
            }
        }
        return searchGroup(SegmentGroup.ROOT, key);
    }

    private long searchGroup(SegmentGroup group, EntryKey key) throws IOException {
        if (group.level() == 0) {
            return indexes.queryIndex(group.groupIndex(), index -> index.findPosition(key), BlockArchive.NOT_FOUND);
        }
        if (!isExcludedBySummary(group, key)) {
            for (SegmentGroup child : listChildren(group)) {
                long position = searchGroup(child, key);
                if (position != BlockArchive.NOT_FOUND) {
                    return position;
                }
            }
        }
        return BlockArchive.NOT_FOUND;
    }

    private boolean isExcludedBySummary(SegmentGroup group, EntryKey key) throws IOException {
        if (!summaryNumbers.contains(group.getFileNumber())) {
            return false;
        }
        try (IndexFile summary = new IndexFile(files, FileKind.SUMMARY, group.getFileNumber())) {
            return summary.findRanges(key).isEmpty();
        } catch (DamageException damage) {
            discardSummary(damage);
            return false;
        }
    }

    private void discardSummary(DamageException damage) {
        if (summaryNumbers.remove(damage.getNumber())) {
            LOGGER.warn("Discarding an index summary: {}", damage.getMessage());
        }
    }

    /** Children come first, because a summary is built from theirs. */
    private boolean writeMissingSummary(SegmentGroup group) throws IOException {
        if (group.level() == 0) {
            return false;
        }
        List<SegmentGroup> children = listChildren(group);
        for (SegmentGroup child : children) {
            if (writeMissingSummary(child)) {
                return true;
            }
        }
        if (group.getLastSegment() > lastIndexedSegment || summaryNumbers.contains(group.getFileNumber())) {
            return false;
        }
        Map<Digest, ClientRange> mergedRanges = new LinkedHashMap<>();
        for (SegmentGroup child : children) {
            readRanges(child).forEach(range -> mergedRanges.merge(range.clientId(), range, ClientRange::mergeWith));
        }
        IndexFile.writeSummary(files, group.getFileNumber(), mergedRanges.values());
        summaryNumbers.add(group.getFileNumber());
        return true;
    }

    private List<ClientRange> readRanges(SegmentGroup group) throws IOException {
        if (group.level() == 0) {
            return indexes.queryIndex(group.groupIndex(), IndexFile::readAllRanges, List.of());
        }
        try (IndexFile summary = new IndexFile(files, FileKind.SUMMARY, group.getFileNumber())) {
            return summary.readAllRanges();
        }
    }

    private List<SegmentGroup> listChildren(SegmentGroup group) {
        return group.listChildren(catalog.getRetained().firstSegment(), lastIndexedSegment);
    }
}
