package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.recovery.SigningState;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.storage.disk.Disk;
import org.nauset.storage.disk.DiskFile;
import org.nauset.storage.disk.ForwardingDisk;
import org.nauset.storage.disk.ForwardingFile;
import org.nauset.storage.file.FileKind;
import org.nauset.storage.log.SegmentFormat;

/** What a start concludes from the sync point about invalid bytes, and about the signing record. */
class SyncPointTest extends StoreTestBase {
    private static final StoreSettings SETTINGS = TestStore.SETTINGS.withSegmentBytes(1 << 20);
    private static final String SEGMENT_NAME = FileKind.SEGMENT.formatName(1);

    @Test
    void keepsTheSigningRecordBeforeAStaleTail() throws IOException {
        openStore(SETTINGS);
        fixture.runRounds(1, 20);
        fixture.close();
        byte[] staleBytes = new byte[4096];
        new Random(1).nextBytes(staleBytes);
        Files.write(dataDisk.directory.resolve(SEGMENT_NAME), staleBytes, StandardOpenOption.APPEND);
        fixture.openStore();

        assertThat(fixture.getStore().getSafetyRecords()).containsEntry("signing", TestLedger.encodeLong(20));
        assertThat(fixture.replayUnits(1)).hasSize(80);
        fixture.assertStored(1, 20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresTheBytesOfThePreparedSegment(boolean isUnreadable) throws IOException {
        openStore(SETTINGS);
        fixture.runRounds(1, 20);
        fixture.close();
        String name = dataDisk.listNames(".log").getLast();
        Path original = Files.createLink(directory.resolve("original"), dataDisk.directory.resolve(name));
        Files.write(original, new byte[SegmentFormat.FIRST_RECORD_OFFSET]);
        dataDisk.readFault =
                (readName, _, _) -> isUnreadable && readName.equals(name) && dataDisk.isSameFile(name, original);
        fixture.openStore();

        assertThat(fixture.getStore().getSafetyRecords()).containsEntry("signing", TestLedger.encodeLong(20));
        assertThat(fixture.replayUnits(1)).hasSize(80);
    }

    /** A sync that crosses into the next segment leaves the sealed one's sync point below its last records. */
    @Test
    void offlineReaderFindsTheBlocksThatFollowDamageInASealedSegmentWithoutAnIndex() throws IOException {
        openStore(TestStore.SETTINGS);
        for (long height = 1; height < 60; height += 5) {
            fixture.ledger.appendRounds(fixture.getStore(), height, height + 4);
            fixture.syncStore();
            fixture.advanceTime(100);
        }
        fixture.close();
        for (long height = 1; height < 60; height += 5) {
            if (!fixture.ledger.getBlock(height).entries().isEmpty()) {
                dataDisk.flipPayloadBit(fixture.ledger.getBlock(height));
            }
        }
        for (String name : dataDisk.listNames(".index")) {
            dataDisk.deleteFile(name);
        }

        LogReader reader = LogReader.open(TestStore.SETTINGS, List.of(dataDisk));

        for (long height = 2; height < 60; height += 5) {
            assertThat(reader.readBlock(height)).as("height=%d", height).isNotNull();
        }
    }

    @Test
    void detectsAnErasedSectorOfTheLastAcknowledgedWriteAfterAPowerLoss() throws IOException {
        Path segment = dataDisk.directory.resolve(SEGMENT_NAME);
        AtomicReference<byte[]> durableContent = new AtomicReference<>();
        Disk recordingDisk = new ForwardingDisk(dataDisk) {
            @Override
            public DiskFile openForWriting(String name) throws IOException {
                return new ForwardingFile(disk.openForWriting(name)) {
                    @Override
                    public void sync() throws IOException {
                        if (name.equals(SEGMENT_NAME)) {
                            durableContent.set(Files.readAllBytes(segment));
                        }
                    }
                };
            }
        };
        fixture = new TestStore(recordingDisk, SETTINGS);
        fixture.runRounds(1, 20);
        byte[] content = durableContent.get();
        fixture.close();
        Arrays.fill(
                content, (content.length - 1) / DiskFile.SECTOR_BYTES * DiskFile.SECTOR_BYTES, content.length, (byte)
                        0);
        Files.write(segment, content);
        fixture.openStore();

        assertThat(fixture.getStore().getSafetyRecords()).doesNotContainKey("signing");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheSafetyRecordsThatFollowDamage(boolean isStateDamaged) throws IOException {
        openStore(SETTINGS);
        fixture.runRounds(1, 20);
        fixture.getStore().putSafetyRecord("fork/3", TestLedger.encodeLong(3));
        fixture.close();
        dataDisk.flipBit(SEGMENT_NAME, SegmentFormat.FIRST_RECORD_OFFSET + (isStateDamaged ? 20 : 10_000));
        fixture.openStore();

        assertThat(fixture.getStore().getSafetyRecords()).containsOnlyKeys("fork/3");
    }

    @Test
    void detectsAnErasedSectorWhileTheSyncPointIsDamagedToo() throws IOException {
        openStore(SETTINGS);
        fixture.runRounds(1, 20);
        fixture.close();
        Path segment = dataDisk.directory.resolve(SEGMENT_NAME);
        byte[] content = Files.readAllBytes(segment);
        content[SegmentFormat.SYNC_POINT_OFFSET] ^= 1;
        Arrays.fill(content, content.length - 2 * DiskFile.SECTOR_BYTES, content.length, (byte) 0);
        Files.write(segment, content);
        fixture.openStore();

        assertThat(fixture.getStore().getSafetyRecords()).doesNotContainKey("signing");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void marksTheSigningRecordOnlyIfItFollowsAllDamage(boolean isRecordNewer) throws IOException {
        openStore(SETTINGS);
        fixture.runRounds(1, 20);
        SigningState.initializeStore(fixture.getStore());
        Bytes originalRecord = fixture.getStore().getSafetyRecords().get("signing");
        fixture.ledger.appendRounds(fixture.getStore(), 21, 23);
        fixture.close();
        dataDisk.flipPayloadBit(fixture.ledger.getBlock(isRecordNewer ? 12 : 22));
        fixture.openStore();
        fixture.restartStore();

        assertThat(SigningState.isOriginalRecord(
                        fixture.getStore().getSafetyRecords().get("signing")))
                .isFalse();
        assertThat(SigningState.removeMark(fixture.getStore())).isEqualTo(isRecordNewer);
        fixture.restartStore();
        assertThat(fixture.getStore().getSafetyRecords().get("signing"))
                .isEqualTo(isRecordNewer ? originalRecord : null);
    }
}
