package org.nauset.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxSlice;

/** Blocks have about 170 entries of 2,000 bytes, for 32 members. */
class InboxIndexTest extends StoreTestBase {
    private static final int MEMBER_INDEX = 5;
    private static final int LAST_HEIGHT = 19;

    private final TestLedger ledger = new TestLedger(1, 20, 80, 2000).withInboxes(32);

    @Test
    void readsLittleMoreThanOneInboxFromTheLogAlsoAfterItsIndexesAreRebuilt() throws IOException {
        fixture = new TestStore(dataDisk, TestStore.SETTINGS, ledger);
        fixture.runRounds(1, LAST_HEIGHT + 3);
        assertReadsOnlyTheInbox(dataDisk, ".log");

        fixture.close();
        for (String name : dataDisk.listNames(".index")) {
            Files.delete(dataDisk.directory.resolve(name));
        }
        fixture.openStore();
        // The first lookup indexes the segment that was open before the start.
        fixture.assertStored(1, 1);
        assertReadsOnlyTheInbox(dataDisk, ".log");
    }

    @Test
    void readsLittleMoreThanOneInboxFromTheArchive() {
        StoreSettings settings = initializeArchive(StoreSettings.UNLIMITED_RETENTION);
        fixture = new TestStore(dataDisk, settings, ledger);
        fixture.runRounds(1, LAST_HEIGHT + 3);
        fixture.close();

        fixture = new TestStore(createDisk("empty"), settings, ledger);
        fixture.advanceTime(100);

        assertReadsOnlyTheInbox(archiveDisk, ".blocks");
    }

    @Test
    void findsEveryOrdinalInOpenSealedAndBackfilledFilesAcrossRestarts() {
        fixture = new TestStore(dataDisk, TestStore.SETTINGS, new TestLedger(1, 20, 6, 40).withInboxes(6));
        fixture.installSnapshot(50);
        fixture.runRounds(51, 90);
        fixture.backfillGaps();
        fixture.assertStored(1, 90);

        fixture.restartStore();
        fixture.assertStored(1, 90);
        assertThat(fixture.getArchive()
                        .readInboxSlice(0, fixture.ledger.getBlock(90).inboxes().getEndOrdinal(0)))
                .isNull();
    }

    @Test
    void neverServesADamagedEntryAndReportsItsBlockAsMissing() throws IOException {
        fixture = new TestStore(dataDisk, TestStore.SETTINGS, ledger);
        fixture.runRounds(1, 10);
        CertifiedBlock block = ledger.getBlock(2);
        int memberIndex =
                block.entries().getFirst().attributes().getRecipients().getFirst();
        dataDisk.flipPayloadBit(block);

        assertThat(fixture.getArchive()
                        .readInboxSlice(memberIndex, block.inboxes().getFirstOrdinal(memberIndex)))
                .isNull();
        assertThat(fixture.getArchive().findMissingHeight(1)).isEqualTo(2);
    }

    private void assertReadsOnlyTheInbox(TestDisk disk, String dataSuffix) {
        AtomicLong readBytes = new AtomicLong();
        disk.readFault = (name, offset, endOffset) -> {
            readBytes.addAndGet(name.endsWith(dataSuffix) ? endOffset - offset : 0);
            return false;
        };
        long ownBytes = 0;
        for (long height = 1; height <= LAST_HEIGHT; height++) {
            CertifiedBlock block = ledger.getBlock(height);
            long ordinal = block.inboxes().getFirstOrdinal(MEMBER_INDEX);
            InboxSlice expected = block.findInboxSlice(MEMBER_INDEX, ordinal);
            if (expected != null) {
                assertThat(fixture.getArchive().readInboxSlice(MEMBER_INDEX, ordinal))
                        .isEqualTo(expected);
                ownBytes += expected.entries().stream()
                        .mapToLong(Entry::getEncodedBytes)
                        .sum();
            }
        }
        assertThat(readBytes.get()).isBetween(ownBytes * 9 / 10, ownBytes * 11 / 10);
    }
}
