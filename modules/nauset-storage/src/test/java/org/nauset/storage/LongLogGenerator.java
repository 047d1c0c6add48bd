package org.nauset.storage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.ForwardingDisk;
import org.nauset.storage.disk.LocalDisk;
import org.nauset.storage.file.FileBuilder;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.FileListing;
import org.nauset.storage.file.Locations;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.index.BlockIndex;
import org.nauset.storage.index.MemoryRun;
import org.nauset.storage.log.BlockRecords;
import org.nauset.storage.log.BlockRecords.BlockContent;
import org.nauset.storage.log.BlockRow;
import org.nauset.storage.log.FileTable;
import org.nauset.storage.log.LogState;
import org.nauset.storage.log.SegmentFormat;

/**
 * Spreads the blocks of a short log over many segments, each with one block, its index and the summaries, and times the
 * result. The arguments are the genesis file, validator 0's data directory, a new directory and the segment count.
 */
final class LongLogGenerator {
    private static final int LOOKUP_COUNT = 2000;

    private final StoreFiles files;
    private final List<CertifiedBlock> blocks;
    private final long segmentCount;

    private LongLogGenerator(StoreFiles files, List<CertifiedBlock> blocks, long segmentCount) {
        this.files = files;
        this.blocks = blocks;
        this.segmentCount = segmentCount;
    }

    public static void main(String[] arguments) throws IOException {
        Genesis genesis = GenesisFile.read(Path.of(arguments[0]));
        LogReader reader = LogReader.open(genesis, List.of(new LocalDisk(Path.of(arguments[1]))));
        Disk disk = new TestDisk(Files.createDirectory(Path.of(arguments[2])));
        LongLogGenerator generator = new LongLogGenerator(
                LogDirectory.readRoot(disk, genesis, 0).files(),
                reader.readStoredHeights()
                        .streamValues()
                        .mapToObj(reader::readBlock)
                        .toList(),
                Long.parseLong(arguments[3]));
        LongStream.rangeClosed(0, generator.segmentCount / FileListing.NUMBERS_PER_SUBDIRECTORY)
                .parallel()
                .forEach(generator::writeSubdirectory);
        generator.writeOpenSegment();
        try (TestStore fixture = new TestStore(disk, StoreSettings.createDefaults(genesis, 0))) {
            // This writes the summaries that span subdirectories.
            fixture.advanceTime(100);
            long startNanos = System.nanoTime();
            fixture.restartStore();
            StoreBenchmark.printResult("open_ms", (System.nanoTime() - startNanos) / 1e6);
            generator.measureLookups(fixture.getArchive());
        }
    }

    private void writeSubdirectory(long subdirectory) {
        LongRanges numbers = LongRanges.of(subdirectory)
                .expandValues(FileListing.NUMBERS_PER_SUBDIRECTORY)
                .intersect(LongRanges.of(1, segmentCount));
        String firstPath = files.formatPath(FileKind.SEGMENT, numbers.getFirst());
        StoreFiles directFiles =
                files.withDisk(new DirectDisk(files.getDisk(), firstPath.substring(0, firstPath.indexOf('/') + 1)));
        BlockIndex index = new BlockIndex(directFiles, () -> {}, _ -> {});
        try {
            index.loadFiles((_, _) -> LongRanges.EMPTY, numbers.getFirst(), 0);
            for (long number : numbers) {
                writeSegment(index, number);
                index.writeNextSummary(LongRanges.EMPTY);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private void writeSegment(BlockIndex index, long number) throws IOException {
        CertifiedBlock block = blocks.get((int) ((number - 1) * blocks.size() / segmentCount));
        FileBuilder builder = startSegment(number);
        int offset = builder.addRecord(
                RecordType.WHOLE_BLOCK, writer -> BlockRecords.writeWholeBlock(new BlockContent(block), writer));
        builder.addRecord(RecordType.SEAL, _ -> {});
        MemoryRun postings = new MemoryRun();
        postings.addBlock(block);
        BlockRow row = BlockRow.create(block.getHeader(), Locations.createLocation(number, offset), List.of());
        index.putFile(
                new FileTable(number, builder.getContent().getLength(), 0, List.of(row), false),
                postings,
                () -> index.getFiles().publishFile(builder));
    }

    private void writeOpenSegment() throws IOException {
        files.publishFile(startSegment(segmentCount + 1));
    }

    private FileBuilder startSegment(long number) {
        FileBuilder builder = files.createBuilder(FileKind.SEGMENT, number);
        builder.addRecord(RecordType.SYNC_POINT, writer -> writer.writeLong(SegmentFormat.FIRST_RECORD_OFFSET));
        builder.addRecord(
                RecordType.STATE,
                LogState.createEmpty(1).withReplayLocation(SegmentFormat.getFirstLocation(number))::write);
        return builder;
    }

    private void measureLookups(BlockArchive archive) {
        List<Entry> entries =
                blocks.stream().flatMap(block -> block.entries().stream()).toList();
        long startNanos = System.nanoTime();
        new Random(1)
                .ints(LOOKUP_COUNT, 0, entries.size())
                .mapToObj(entries::get)
                .forEach(entry -> {
                    long position = archive.findPositionBySequence(entry.clientId(), entry.sequence());
                    if (!archive.readBlock(archive.findHeight(position))
                            .entries()
                            .contains(entry)) {
                        throw new IllegalStateException("position=" + position + "; expected " + entry.position());
                    }
                });
        StoreBenchmark.printResult("lookup_us", (System.nanoTime() - startNanos) / 1e3 / LOOKUP_COUNT);
    }

    /** Writes new files under their final names, because renames out of the root would serialize the threads. */
    private static final class DirectDisk extends ForwardingDisk {
        private final String prefix;

        DirectDisk(Disk disk, String prefix) {
            super(disk);
            this.prefix = prefix;
        }

        @Override
        public DiskFile openForWriting(String name) throws IOException {
            return disk.openForWriting(prefix + name.replace(".tmp", ""));
        }

        @Override
        public void renameFile(String sourceName, String targetName) {}

        @Override
        public boolean hasFile(String name) {
            return false;
        }
    }
}
