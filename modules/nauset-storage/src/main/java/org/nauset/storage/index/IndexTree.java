package org.nauset.storage.index;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.io.IOException;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.storage.file.DamageException;
import org.nauset.storage.file.FileGroup;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.log.FileTable;

/**
 * Reads the indexes and summaries of one directory. Each closed group of 16, 256, ... files has a summary with its
 * coverage and one range per client, so a lookup or a start reads a few files per level at any age of the history.
 * Thread-safe, and it writes nothing.
 *
 * <p>An unusable summary becomes pending, and its children are read in its place. An unusable index is reported as a
 * {@link DamageException} of kind INDEX.
 */
public final class IndexTree {
    /** The numbers in a range that have a file. It may include more. */
    public interface FileSet {
        LongRanges findNumbers(long firstNumber, long lastNumber) throws IOException;
    }

    interface IndexBuilder {
        Coverage rebuildIndex(long number) throws IOException;
    }

    record SummaryContent(Coverage coverage, Collection<ClientRange> clientRanges) {}

    private interface IndexQuery<T> {
        T run(IndexFile index) throws IOException;
    }

    /** At about 100 bytes per row this is 7 MB: four segments of empty blocks, or hundreds under load. */
    private static final int MAX_CACHED_ROW_COUNT = 1 << 16;

    /** About 1 MB; one path from the root needs at most 112. */
    private static final int MAX_CACHED_COVERAGE_COUNT = 4096;

    private final StoreFiles files;

    /** The summaries that are missing, damaged or outdated, in the order in which they can be written. */
    private final NavigableSet<Long> pendingSummaries = new ConcurrentSkipListSet<>();

    private final Cache<Long, FileTable> tables = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_CACHED_ROW_COUNT)
            .weigher((Long number, FileTable table) -> table.blocks().size() + 1)
            .build();
    private final Cache<FileGroup, Coverage> coverages = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumSize(MAX_CACHED_COVERAGE_COUNT)
            .build();

    private volatile LongRanges.Range bounds;

    /** Only groups within the inclusive bounds are closed. A summary thus never omits a file that retention removed. */
    public IndexTree(StoreFiles files, long firstNumber, long lastNumber) {
        this.files = files;
        bounds = new LongRanges.Range(firstNumber, lastNumber);
    }

    public FileTable readTable(long number) throws DamageException {
        FileTable table = tables.getIfPresent(number);
        if (table == null) {
            table = queryIndex(number, IndexFile::readTable);
            tables.put(number, table);
        }
        return table;
    }

    /** The newest of numbers whose coverage meets condition, or NONE. */
    public long findFile(LongRanges numbers, Predicate<Coverage> condition) throws DamageException {
        return findFile(FileGroup.ROOT, numbers, condition);
    }

    /** The position of key in the files with these numbers, or NOT_FOUND. */
    public long findPosition(LongRanges numbers, EntryKey key) throws DamageException {
        return findPosition(FileGroup.ROOT, numbers, key);
    }

    /** Searches one index, whatever the summaries say. */
    public long findPositionInFile(long number, EntryKey key) throws DamageException {
        return queryIndex(number, index -> index.findPosition(key));
    }

    Coverage readFileCoverage(long number) throws DamageException {
        return Objects.requireNonNull(loadCoverage(new FileGroup(0, number)));
    }

    /** Checks every record of an index, and returns its size. */
    long checkIndex(long number) throws DamageException {
        return queryIndex(number, IndexFile::checkRecords);
    }

    LongRanges.Range getBounds() {
        return bounds;
    }

    void setBounds(long firstNumber, long lastNumber) {
        if (firstNumber > bounds.first()) {
            pendingSummaries.removeIf(
                    number -> FileGroup.decodeSummaryNumber(number).getLastNumber() < firstNumber);
        }
        bounds = new LongRanges.Range(firstNumber, lastNumber);
    }

    Coverage computeCoverage(FileGroup group, FileSet fileSet, IndexBuilder builder) throws IOException {
        if (group.level() == 0) {
            try {
                return queryIndex(group.groupIndex(), IndexFile::readCoverage);
            } catch (DamageException damage) {
                return builder.rebuildIndex(group.groupIndex());
            }
        }
        Coverage coverage = querySummary(group, IndexFile::readCoverage);
        if (coverage == null) {
            coverage = Coverage.EMPTY;
            for (FileGroup child :
                    group.listChildren(fileSet.findNumbers(group.getFirstNumber(), group.getLastNumber()))) {
                coverage = coverage.unite(computeCoverage(child, fileSet, builder));
            }
        }
        return coverage;
    }

    /** Call it before and after a change of the file or its index. */
    void invalidateFile(long number) {
        for (FileGroup group : FileGroup.listAncestors(number)) {
            pendingSummaries.add(group.getSummaryNumber());
            coverages.invalidate(group);
        }
        coverages.invalidate(new FileGroup(0, number));
        tables.invalidate(number);
    }

    void clearCaches() {
        tables.invalidateAll();
        coverages.invalidateAll();
    }

    /** The lowest closed group that lacks its summary and contains none of changingNumbers. */
    @Nullable
    FileGroup findPendingGroup(LongRanges changingNumbers) {
        for (long number : pendingSummaries) {
            FileGroup group = FileGroup.decodeSummaryNumber(number);
            if (isClosed(group) && !changingNumbers.containsAny(group.getFirstNumber(), group.getLastNumber())) {
                return group;
            }
        }
        return null;
    }

    /** Returns null if the summary of a child is unusable, and so must be written first. */
    @Nullable
    SummaryContent mergeChildren(FileGroup group, LongRanges numbers) throws DamageException {
        Coverage coverage = Coverage.EMPTY;
        Map<Digest, ClientRange> clientRanges = new LinkedHashMap<>();
        IndexQuery<SummaryContent> query = index -> new SummaryContent(index.readCoverage(), index.readAllRanges());
        for (FileGroup child : group.listChildren(numbers)) {
            SummaryContent content = queryGroup(child, query);
            if (content == null) {
                return null;
            }
            coverage = coverage.unite(content.coverage());
            content.clientRanges()
                    .forEach(range -> clientRanges.merge(range.clientId(), range, ClientRange::mergeWith));
        }
        return new SummaryContent(coverage, clientRanges.values());
    }

    void markSummarized(FileGroup group) {
        coverages.invalidate(group);
        pendingSummaries.remove(group.getSummaryNumber());
    }

    private long findFile(FileGroup group, LongRanges numbers, Predicate<Coverage> condition) throws DamageException {
        Coverage coverage = loadCoverage(group);
        if (coverage != null && !condition.test(coverage)) {
            return LongRanges.NONE;
        }
        if (group.level() == 0) {
            return group.groupIndex();
        }
        for (FileGroup child : group.listChildren(numbers)) {
            long number = findFile(child, numbers, condition);
            if (number != LongRanges.NONE) {
                return number;
            }
        }
        if (coverage != null) {
            // The summary lists a block that no child has.
            pendingSummaries.add(group.getSummaryNumber());
        }
        return LongRanges.NONE;
    }

    private long findPosition(FileGroup group, LongRanges numbers, EntryKey key) throws DamageException {
        if (group.level() == 0) {
            return findPositionInFile(group.groupIndex(), key);
        }
        List<ClientRange> ranges = querySummary(group, summary -> summary.findRanges(key));
        if (ranges == null || !ranges.isEmpty()) {
            for (FileGroup child : group.listChildren(numbers)) {
                long position = findPosition(child, numbers, key);
                if (position != BlockArchive.NOT_FOUND) {
                    return position;
                }
            }
        }
        return BlockArchive.NOT_FOUND;
    }

    private @Nullable Coverage loadCoverage(FileGroup group) throws DamageException {
        Coverage coverage = coverages.getIfPresent(group);
        if (coverage == null) {
            coverage = queryGroup(group, IndexFile::readCoverage);
            if (coverage != null) {
                coverages.put(group, coverage);
            }
        }
        return coverage;
    }

    private <T> @Nullable T queryGroup(FileGroup group, IndexQuery<T> query) throws DamageException {
        return group.level() == 0 ? queryIndex(group.groupIndex(), query) : querySummary(group, query);
    }

    /** An index is derived, so a read error counts as damage: rebuilding it loses nothing, and replaces a bad sector. */
    private <T> T queryIndex(long number, IndexQuery<T> query) throws DamageException {
        try (IndexFile index = new IndexFile(files, FileKind.INDEX, number)) {
            return query.run(index);
        } catch (DamageException damage) {
            throw damage;
        } catch (IOException | MalformedException exception) {
            DamageException damage = new DamageException(FileKind.INDEX, number, exception.toString());
            damage.initCause(exception);
            throw damage;
        }
    }

    private <T> @Nullable T querySummary(FileGroup group, IndexQuery<T> query) {
        if (!isClosed(group) || pendingSummaries.contains(group.getSummaryNumber())) {
            return null;
        }
        try (IndexFile summary = new IndexFile(files, FileKind.SUMMARY, group.getSummaryNumber())) {
            return query.run(summary);
        } catch (IOException | MalformedException exception) {
            pendingSummaries.add(group.getSummaryNumber());
            return null;
        }
    }

    /** A log has no segment 0, so a group that starts there is complete without it. */
    private boolean isClosed(FileGroup group) {
        LongRanges.Range range = bounds;
        return Math.max(1, group.getFirstNumber()) >= range.first() && group.getLastNumber() <= range.last();
    }
}
