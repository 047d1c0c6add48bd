package org.nauset.fuzz;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import org.nauset.consensus.port.BlockArchive;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.simulator.disk.SimulatedDisk;
import org.nauset.storage.StorageException;
import org.nauset.storage.StoreSettings;
import org.nauset.storage.TestLedger;
import org.nauset.storage.TestStore;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.file.FileListing;
import org.nauset.storage.file.LogDirectory;
import org.nauset.storage.file.RecordFile;
import org.nauset.storage.file.StoreFiles;
import org.nauset.storage.file.StoredRecord;

/**
 * The input is an edit of one file of a valid data directory: the file (1 byte), the kind of edit (1), the offset (2) and
 * bytes to combine by exclusive or. One kind of edit repairs the checksums, so that it reaches the parsers behind them.
 */
class StoreFuzzTest {
    private static final int ROUND_COUNT = 6;
    private static final int EDIT_HEADER_BYTES = 4;
    private static final StoreSettings SETTINGS = TestStore.SETTINGS.withSegmentBytes(4 << 10);
    private static final SimulatedDisk ORIGINAL = new SimulatedDisk();
    private static final TestLedger LEDGER = writeOriginal();

    private enum EditKind {
        DAMAGE,
        TRUNCATION,
        VALID_CHECKSUM
    }

    @MethodSource("listEdits")
    @FuzzTest
    void fuzzLogSegment(byte[] input) throws Exception {
        checkEditedStore(FileKind.SEGMENT, input);
    }

    @MethodSource("listEdits")
    @FuzzTest
    void fuzzIndexFile(byte[] input) throws Exception {
        checkEditedStore(FileKind.INDEX, input);
    }

    @MethodSource("listEdits")
    @FuzzTest
    void fuzzSnapshotFile(byte[] input) throws Exception {
        checkEditedStore(FileKind.SNAPSHOT, input);
    }

    static Stream<byte[]> listEdits() {
        return IntStream.range(0, 90).mapToObj(index ->
                new byte[] {(byte) (index % 5), (byte) (index % 3), (byte) (index / 6), (byte) (index * 37), 0x40});
    }

    private static TestLedger writeOriginal() {
        try (TestStore fixture = new TestStore(ORIGINAL, SETTINGS)) {
            fixture.runRounds(1, ROUND_COUNT - 1);
            fixture.getStore().saveSnapshot(fixture.ledger.getRound(2).snapshot());
            fixture.getStore().appendFetchedBlock(fixture.ledger.getBlock(ROUND_COUNT));
            fixture.syncStore();
            return fixture.ledger;
        }
    }

    private static void checkEditedStore(FileKind fileKind, byte[] input) throws Exception {
        if (input.length < EDIT_HEADER_BYTES) {
            return;
        }
        FuzzSupport.checkParser(input, StorageException.class, () -> {
            SimulatedDisk disk = ORIGINAL.createCopy();
            EditKind editKind = applyEdit(disk, fileKind, input);
            try (TestStore fixture = new TestStore(disk, SETTINGS)) {
                fixture.replayUnits(1);
                for (long height = 1; height <= ROUND_COUNT; height++) {
                    if (editKind != EditKind.VALID_CHECKSUM) {
                        // Only a damaged segment may cost a block, which is then reported. No answer changes.
                        if (fileKind == FileKind.SEGMENT
                                && fixture.getArchive().readBlock(height) == null
                                && fixture.getArchive().findMissingHeight(height) == height) {
                            LEDGER.assertAbsent(fixture.getArchive(), height);
                        } else {
                            LEDGER.assertStored(fixture.getArchive(), height);
                        }
                    } else {
                        queryBlock(fixture.getArchive(), LEDGER.getBlock(height));
                    }
                }
            }
        });
    }

    private static void queryBlock(BlockArchive archive, CertifiedBlock block) {
        archive.readBlock(block.getHeight());
        for (Entry entry : block.entries()) {
            archive.findHeight(entry.position());
            archive.findPositionByOrdinal(entry.clientId(), entry.ordinal());
            archive.findPositionBySequence(entry.clientId(), entry.sequence());
        }
    }

    private static EditKind applyEdit(SimulatedDisk disk, FileKind fileKind, byte[] input) throws IOException {
        ByteReader edit = new ByteReader(Bytes.wrap(input));
        List<Long> numbers = FileListing.listRoot(disk)
                .getNumbers(fileKind)
                .streamValues()
                .boxed()
                .toList();
        long number = numbers.get(edit.readUnsignedByte() % numbers.size());
        EditKind editKind = List.of(EditKind.values()).get(edit.readUnsignedByte() % EditKind.values().length);
        try (DiskFile file = disk.openForWriting(fileKind.formatName(number))) {
            byte[] content = file.read(0, (int) file.getSize()).toByteArray();
            int offset = edit.readUnsignedShort() % content.length;
            for (int index = offset; index < content.length && edit.getRemainingBytes() > 0; index++) {
                content[index] ^= (byte) edit.readUnsignedByte();
            }
            switch (editKind) {
                case DAMAGE -> file.write(0, Bytes.wrap(content));
                case TRUNCATION -> file.truncate(offset);
                case VALID_CHECKSUM ->
                    writeValidRecords(
                            file,
                            LogDirectory.readRoot(disk, TestLedger.GENESIS, 0).files(),
                            fileKind,
                            number,
                            Bytes.wrap(content));
            }
        }
        return editKind;
    }

    /** Keeps each record's type and length, and takes its body from content. */
    private static void writeValidRecords(
            DiskFile file, StoreFiles files, FileKind fileKind, long number, Bytes content) throws IOException {
        try (RecordFile records = files.openFile(fileKind, number)) {
            int offset = 0;
            for (StoredRecord record = records.findRecord(0); record != null; record = records.findRecord(offset)) {
                Bytes body = content.slice(
                        offset + StoredRecord.HEADER_BYTES, record.getBody().getLength());
                file.write(
                        offset,
                        StoredRecord.encode(
                                        record.getType(),
                                        record.location(),
                                        body.getLength(),
                                        writer -> writer.writeFixedBytes(body))
                                .encoded());
                offset += record.encoded().getLength();
            }
        }
    }
}
