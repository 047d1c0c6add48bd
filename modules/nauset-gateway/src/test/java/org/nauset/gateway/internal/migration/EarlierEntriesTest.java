package org.nauset.gateway.internal.migration;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.gateway.internal.journal.JournalContext;
import org.nauset.gateway.internal.journal.MemoryJournalPort;
import org.nauset.gateway.internal.port.EarlierRecords;
import org.nauset.gateway.internal.port.EarlierRecords.Ambiguous;
import org.nauset.gateway.internal.port.EarlierRecords.Decided;
import org.nauset.gateway.internal.port.EarlierRecords.Match;
import org.nauset.gateway.internal.port.EarlierRecords.SimilarKey;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.gateway.internal.store.MemoryDatabase;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;

/** Histories of releases 0.2.0 and 0.3.0, of which the journal has lost a part. */
class EarlierEntriesTest {
    private static final Digest GATEWAY_ID = SampleValues.GATEWAY_ID;
    private static final long ACTIVATION_HEIGHT = 1000;
    private static final Instant BLOCK_TIME = Instant.ofEpochSecond(100);
    /** Its reference is the key "k0". */
    private static final Bytes PAYLOAD = Bytes.wrap("k0 = 1".getBytes(StandardCharsets.US_ASCII));

    private static final Bytes OTHER_PAYLOAD = Bytes.wrap("k0 = 2".getBytes(StandardCharsets.US_ASCII));

    private HeldJournal journal;
    private EarlierEntries entries;
    private long height = ACTIVATION_HEIGHT;
    private long nowMillis = BLOCK_TIME.toEpochMilli();
    private long nextOrdinal;
    private final List<Long> unattributedSequences = new ArrayList<>();

    @BeforeEach
    void openJournalOfAnUpgradedCluster() throws JournalException {
        openJournal(ACTIVATION_HEIGHT);
    }

    @ParameterizedTest
    @ValueSource(longs = {ACTIVATION_HEIGHT - 1, ACTIVATION_HEIGHT})
    void lostEntriesWithoutTagsAreUnattributed(long blockHeight) throws JournalException {
        height = blockHeight;
        Receipt payment = recordInstruction(0, PAYLOAD);
        recordCancellation(1, Bytes.EMPTY);
        recordCancellation(2, Envelope.EXPIRY_MARKER);

        assertThat(unattributedSequences).containsExactly(0L, 1L, 2L);
        assertThat(findReceipt("k0")).isEqualTo(payment);
        assertThat(findMatch("k0", OTHER_PAYLOAD)).isNull();
        assertThat(findMatch("tuesday", PAYLOAD))
                .isEqualTo(new Ambiguous(payment.leaf().position()));
        assertThat(findMatch("tuesday", null)).isNull();
    }

    @Test
    void anotherProgramsEntriesOnANewClusterRefuseNoKey() throws JournalException {
        openJournal(0);
        Receipt payment = recordInstruction(0, PAYLOAD);
        recordCancellation(1, Bytes.EMPTY);
        assertThat(unattributedSequences).isEmpty();
        assertThat(findReceipt("k0")).isEqualTo(payment);

        entries.getState().hasUntaggedSession = true;
        recordCancellation(2, Bytes.EMPTY);
        assertThat(unattributedSequences).containsExactly(2L);
    }

    @Test
    void onlyAnUntaggedPaymentAboveTagsIsUnattributed() {
        recordTag(0, Tags.Kind.SESSION, "start");
        recordCancellation(1, Bytes.EMPTY);
        recordTag(2, Tags.Kind.KEY, "monday");
        recordInstruction(3, PAYLOAD);
        recordCancellation(4, Bytes.EMPTY);
        recordInstruction(5, PAYLOAD);
        recordCancellation(6, Bytes.EMPTY);

        assertThat(unattributedSequences).containsExactly(5L, 6L);
    }

    @Test
    void journalAccountsOnlyForTheSignedNumbersOfItsFence() {
        entries.getState().ownFenceEndSequence = 4;
        entries.getState().deferredStartSequence = 2;
        entries.getState().deferredEndSequence = 3;
        addBinding("monday", 0, 0, false);
        LongStream.range(0, 5).forEach(sequence -> recordCancellation(sequence, Bytes.EMPTY));

        assertThat(unattributedSequences).containsExactly(0L, 2L, 4L);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_ALL, names = "KEY.*")
    void equalPayloadsOfARunKeepTheirKeys(Tags.Kind kind) throws JournalException {
        IntStream.range(0, kind.keyOffset).forEach(index -> recordTag(index, kind, "equal" + index));
        List<Receipt> receipts = IntStream.range(0, kind.keyOffset)
                .mapToObj(index -> recordInstruction((long) kind.keyOffset + index, PAYLOAD))
                .toList();

        for (int index = 0; index < kind.keyOffset; index++) {
            assertThat(findReceipt("equal" + index)).isEqualTo(receipts.get(index));
        }
        assertThat(findMatch("k0", PAYLOAD)).isNull();
        assertThat(findMatch("equal0", OTHER_PAYLOAD)).isEqualTo(findMatch("equal0", PAYLOAD));
        assertThat(unattributedSequences).isEmpty();
    }

    @Test
    void tagDecidesNoKeyIfAFenceOrAnEarlierEntryHasItsNumber() throws JournalException {
        recordTag(0, Tags.Kind.KEY, "fenced");
        recordCancellation(1, Bytes.EMPTY);
        recordInstruction(3, OTHER_PAYLOAD);
        recordTag(2, Tags.Kind.KEY, "late");

        assertThat(findMatch("fenced", PAYLOAD)).isNull();
        assertThat(findMatch("late", PAYLOAD)).isNull();
    }

    @Test
    void pendingRowsWithoutTagsGetTheReceiptsOfTheirNumbers() throws JournalException {
        height = 1;
        List<String> keys = List.of("paid", "expired", "cancelled");
        keys.forEach(key -> addBinding(key, keys.indexOf(key), 0, key.equals("cancelled")));
        List<Receipt> receipts = List.of(
                recordInstruction(0, PAYLOAD),
                recordCancellation(1, Envelope.EXPIRY_MARKER),
                recordCancellation(2, Bytes.EMPTY));

        for (String key : keys) {
            assertThat(findReceipt(key)).isEqualTo(receipts.get(keys.indexOf(key)));
        }
        assertThat(findMatch("k0", PAYLOAD)).isNull();
        assertThat(unattributedSequences).isEmpty();
    }

    @Test
    void pendingRowTakesNeitherAnotherKeysPaymentNorAnotherJournalsFence() throws JournalException {
        addBinding("first", 1, 1, false);
        addBinding("cancelled", 3, 1, true);
        recordTag(0, Tags.Kind.KEY, "second");
        Receipt otherPayment = recordInstruction(1, PAYLOAD);
        recordCancellation(2, Bytes.EMPTY);
        recordCancellation(3, Bytes.EMPTY);
        assertThat(findMatch("first", PAYLOAD)).isNull();
        assertThat(findMatch("cancelled", PAYLOAD)).isNull();
        assertThat(findReceipt("second")).isEqualTo(otherPayment);

        recordTag(4, Tags.Kind.KEY, "cancelled");
        Receipt laterPayment = recordInstruction(5, PAYLOAD);
        assertThat(findReceipt("cancelled")).isEqualTo(laterPayment);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keyIsRefusedIfAnUnconfirmedPendingKeyWithItsPayloadDiffersInOneBit(boolean isPaid) throws JournalException {
        addBinding("monday", 1, 0, false);
        addBinding("mon-ay", 2, 0, false);
        if (isPaid) {
            recordInstruction(1, PAYLOAD);
            journal.commitChanges(journal.getState());
        }
        entries.closeSequences(nowMillis);
        journal.commitChanges(journal.getState());

        for (String key : UnconfirmedKeys.listSimilarKeys("monday")) {
            assertThat(findMatch(key, PAYLOAD)).as(key).isEqualTo(new SimilarKey("monday", nowMillis));
            assertThat(findMatch(key, OTHER_PAYLOAD)).isNull();
        }
        assertThat(findMatch("nonday", PAYLOAD)).isNull();
        assertThat(findMatch("monda", PAYLOAD)).isNull();
        journal.removeExpiredOutcomes(nowMillis + 1, 10);
        assertThat(findMatch("londay", PAYLOAD)).isNull();
    }

    @Test
    void submissionConfirmsOnlyItsOwnKeyAndPayloadEvenBeforeTheSession() throws JournalException {
        List<String> keys = List.of("pay-10", "pay-11", "pay-12", "pay-13");
        keys.forEach(key -> addBinding(key, keys.indexOf(key), 0, false));
        entries.confirmKeys(List.of(new EarlierRecords.Query("pay-10", PAYLOAD)));
        entries.closeSequences(nowMillis);
        entries.confirmKeys(List.of(
                new EarlierRecords.Query("pay-11", PAYLOAD), new EarlierRecords.Query("pay-12", OTHER_PAYLOAD)));
        journal.commitChanges(journal.getState());

        assertThat(findMatch("pay-14", PAYLOAD)).isNull();
        assertThat(findMatch("pay-15", PAYLOAD)).isNull();
        assertThat(findMatch("pay-16", PAYLOAD)).isEqualTo(new SimilarKey("pay-12", nowMillis));
        assertThat(findMatch("pay-17", PAYLOAD)).isEqualTo(new SimilarKey("pay-13", nowMillis));
    }

    @Test
    void keyThatItsTagConfirmsRefusesNoOtherKey() throws JournalException {
        addBinding("monday", 1, 1, false);
        recordTag(0, Tags.Kind.KEY, "monday");
        recordInstruction(1, PAYLOAD);
        entries.closeSequences(nowMillis);
        assertThat(findMatch("londay", PAYLOAD)).isNull();
    }

    @Test
    void pendingKeyIsNotSignedAgainIfTheTagOfItsEntryNamesASimilarKey() throws JournalException {
        addBinding("londay", 1, 1, false);
        addBinding("uuesday", 2, 0, false);
        recordTag(0, Tags.Kind.KEY, "monday");
        Receipt payment = recordInstruction(1, PAYLOAD);
        Receipt cancellation = recordCancellation(2, Tags.createTag(Tags.Kind.CANCELLATION, GATEWAY_ID, "tuesday"));

        assertThat(findReceipt("monday")).isEqualTo(payment);
        assertThat(findReceipt("tuesday")).isEqualTo(cancellation);
        assertThat(findMatch("londay", PAYLOAD)).isEqualTo(new Decided(1, null, null, null, false));
        assertThat(findMatch("uuesday", PAYLOAD)).isEqualTo(new Decided(2, null, null, null, false));
    }

    @Test
    void untaggedCancellationIsNotAnsweredIfAnotherJournalMayHavePaidItsKey() throws JournalException {
        height = 1;
        addBinding("k0", 0, 0, true);
        recordCancellation(0, Bytes.EMPTY);
        Receipt payment = recordInstruction(1, PAYLOAD);

        assertThat(((Decided) findMatch("k0", null)).receipt()).isNull();
        assertThat(findReceipt("k0")).isEqualTo(payment);
    }

    @Test
    void orphanWithAnOldBlockTimeIsKeptForTheWholeRetentionAndRemovedWithItsTag() throws JournalException {
        nowMillis += Duration.ofDays(30).toMillis();
        recordTag(0, Tags.Kind.KEY, "monday");
        Receipt payment = recordInstruction(1, PAYLOAD);
        journal.commitChanges(journal.getState());
        journal.removeExpiredOutcomes(nowMillis, 10);
        assertThat(findReceipt("monday")).isEqualTo(payment);

        journal.removeExpiredOutcomes(nowMillis + 1, 1);
        assertThat(findMatch("monday", PAYLOAD)).isNull();
        assertThat(findMatch("k0", PAYLOAD)).isNull();
    }

    private void openJournal(long firstTagHeight) throws JournalException {
        JournalContext context = new JournalContext(
                Digest.ZERO,
                GATEWAY_ID,
                0,
                new RequestSecret(new byte[32]),
                new FixedHistory(firstTagHeight, new ReceiptVerifier(SampleValues.GENESIS)));
        journal = new MemoryJournalPort(new MemoryDatabase(), context).tryTakeJournal(false);
        entries = (EarlierEntries) journal.getEarlierRecords();
    }

    private void addBinding(String key, long sequence, int openTagOffset, boolean isCancelledWithoutTag) {
        entries.addBinding(new KeyBinding(
                key,
                sequence,
                EntryLeaf.computePayloadDigest(PAYLOAD),
                BLOCK_TIME.minusSeconds(1),
                openTagOffset,
                isCancelledWithoutTag,
                /* isDuplicate= */ false));
    }

    private void recordTag(long sequence, Tags.Kind kind, String subject) {
        recordCancellation(sequence, Tags.createTag(kind, GATEWAY_ID, subject));
    }

    private Receipt recordCancellation(long sequence, Bytes payload) {
        return recordEntry(EntryKind.CANCELLATION, sequence, payload);
    }

    private Receipt recordInstruction(long sequence, Bytes payload) {
        return recordEntry(EntryKind.INSTRUCTION, sequence, payload);
    }

    private Receipt recordEntry(EntryKind kind, long sequence, Bytes payload) {
        EntryLeaf leaf = new EntryLeaf(
                nextOrdinal, kind, 0, GATEWAY_ID, nextOrdinal++, sequence, EntryLeaf.computePayloadDigest(payload));
        BlockHeader header = new BlockHeader(
                height, Digest.ZERO, 0, 1, 0, Digest.ZERO, Digest.ZERO, BLOCK_TIME.toEpochMilli(), Digest.ZERO, 0);
        Receipt receipt = new Receipt(
                leaf, Bytes.EMPTY, new Checkpoint(header, Bytes.wrap(new byte[Checkpoint.SIGNATURE_BYTES])));
        entries.recordReceipt(receipt, nowMillis).ifPresent(finalMillis -> unattributedSequences.add(sequence));
        return receipt;
    }

    private Receipt findReceipt(String key) throws JournalException {
        return ((Decided) findMatch(key, PAYLOAD)).receipt();
    }

    private Match findMatch(String key, Bytes payload) throws JournalException {
        return entries.findMatches(List.of(new EarlierRecords.Query(key, payload)), Long.MIN_VALUE)
                .get(key);
    }
}
