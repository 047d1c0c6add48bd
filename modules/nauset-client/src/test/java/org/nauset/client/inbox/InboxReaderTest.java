package org.nauset.client.inbox;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.nauset.client.ClientException;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.protocol.api.InboxMessages;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.grpc.DirectoryPage;
import org.nauset.protocol.grpc.InboxStatus;
import org.nauset.protocol.sealing.KeyDirectory;
import org.nauset.protocol.sealing.Keyring;
import org.nauset.protocol.sealing.PayloadSealer;
import org.nauset.protocol.sealing.PayloadStatus;
import org.nauset.protocol.sealing.SealedPayload;
import org.nauset.protocol.version.ProtocolRules;

/** The reader belongs to member 0, and gateway g to member g. */
class InboxReaderTest {
    @TempDir
    private Path directory;

    private FakeCluster cluster;
    private Keyring keyring;
    private KeyDirectory keys = KeyDirectory.EMPTY;
    private PayloadSealer sealer;
    private long nextSequence;

    @BeforeEach
    void publishKeys() throws IOException {
        cluster = new FakeCluster(4, 2);
        keyring = Keyring.openOrCreate(directory.resolve("member-0"));
        sealer = createSealer();
        publishKey(0, keyring);
        publishKey(1, Keyring.openOrCreate(directory.resolve("member-1")));
    }

    @AfterEach
    void stopCluster() {
        cluster.close();
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "HONEST",
                "SILENT",
                "WITHHOLD",
                "CUT_OFF",
                "FALSE_NOT_ENROLLED",
                "FORGE_CHECKPOINT",
                "ALTER_CONTENT",
                "SKIP_FIRST"
            })
    void readsOnlyItsInboxFromInsideABlockDespiteOneLiar(Behavior behavior) {
        cluster.getValidator(0).setBehavior(behavior);
        orderBlock(sealPayment(0, 0), sealPayment(100, 1), sealPayment(1, 0, 1));
        orderBlock(sealPayment(101, 1));
        orderBlock(addressPayment(2, 0, 3), addressPayment(102), sealPayment(3, 0));

        try (InboxReader reader = openReader(1)) {
            List<InboxEntry> entries = readEntries(reader, 4);

            assertThat(entries).extracting(InboxEntry::plaintext).isEqualTo(createPayloads(1, 4));
            assertThat(entries).extracting(InboxEntry::ordinal).containsExactly(1L, 2L, 3L);
            assertThat(entries).extracting(InboxEntry::getPosition).containsExactly(4L, 6L, 8L);
            assertThat(entries).extracting(InboxEntry::isSealed).containsExactly(true, false, true);
            assertThat(entries).extracting(InboxEntry::status).containsOnly(PayloadStatus.VALID);
            assertThat(entries).extracting(InboxEntry::getSenderIndex).containsOnly(1);
        }
    }

    static Stream<Named<UnaryOperator<List<Entry>>>> listLies() {
        return Stream.of(
                Named.of("omit the first entry", entries -> entries.subList(1, entries.size())),
                Named.of("omit the last entry", entries -> entries.subList(0, entries.size() - 1)),
                Named.of("reorder the entries", Lists::reverse),
                Named.of("repeat an entry", entries -> List.of(entries.get(0), entries.get(0))),
                Named.of("omit a block", entries -> entries.get(0).sequence() == 0 ? List.of() : entries));
    }

    @ParameterizedTest
    @MethodSource("listLies")
    void rejectsAnAlteredInbox(UnaryOperator<List<Entry>> lie) {
        cluster.getValidator(0).inboxFilter = slice -> new InboxSlice(slice.proof(), lie.apply(slice.entries()));
        orderBlock(sealPayment(0, 0), sealPayment(1, 0));
        orderBlock(sealPayment(2, 0), sealPayment(3, 0));

        try (InboxReader pinned = openPinned(0, 0);
                InboxReader reader = openReader(0)) {
            assertThatThrownBy(() -> pinned.readBlock(FakeCluster.TIMEOUT))
                    .hasMessageContaining("validatorIndex=0: invalid reply");
            assertThat(readEntries(reader, 4)).extracting(InboxEntry::plaintext).isEqualTo(createPayloads(0, 4));
        }
    }

    @Test
    void obtainsAWithheldTailAndKeepsTheWatermarkBeforeIt() {
        cluster.getValidator(0).inboxFilter =
                slice -> slice.getFirstOrdinal() == 0 ? slice : new InboxSlice(slice.proof(), List.of());
        orderBlock(sealPayment(0, 0));
        cluster.getLedger().clockOffsetMillis = 60_000;
        orderBlock(sealPayment(1, 0));
        Instant cutOff = Instant.now().plusSeconds(90);
        cluster.getLedger().clockOffsetMillis = 120_000;
        orderBlock(addressPayment(100, 1));

        try (InboxReader stalled = openPinned(0, 0);
                InboxReader reader = openReader(0)) {
            Instant firstTime = getTime(stalled.readBlock(FakeCluster.TIMEOUT));
            FakeCluster.waitUntil(() -> stalled.getStatistics().certifiedPosition() == 2);
            assertThat(stalled.readBlock(Duration.ZERO)).isNull();
            assertThat(stalled.getWatermark()).isEqualTo(firstTime);
            assertThat(stalled.getLastError()).hasMessageStartingWith("UNAVAILABLE");

            assertThat(readEntries(reader, 2)).hasSize(2);
            FakeCluster.waitUntil(() -> reader.getWatermark().isAfter(cutOff));
        }
    }

    @Test
    void rejectsAHeadThatHidesTheTail() {
        cluster.getValidator(0).setBehavior(Behavior.WITHHOLD);
        cluster.getValidator(0).inboxStatusFilter = status -> status.toBuilder()
                .setHead(status.getHead().toBuilder().setEndOrdinal(0))
                .build();
        orderBlock(sealPayment(0, 0));

        try (InboxReader reader = openPinned(0, 0)) {
            assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT))
                    .hasMessageContaining("the inbox head of memberIndex=0");
            assertThat(reader.getWatermark()).isEqualTo(Instant.EPOCH);
        }
    }

    @Test
    void ignoresAnUnprovenEndOrdinal() {
        cluster.getValidator(0).inboxStatusFilter =
                status -> InboxStatus.newBuilder().setEndOrdinal(1000).build();
        cluster.getLedger().certifiesEmptyBlocks = true;
        orderBlock(sealPayment(0, 0));

        try (InboxReader reader = openReader(0)) {
            readEntries(reader, 1);
            FakeCluster.waitUntil(() -> reader.getStatistics().connectionCount() == 4
                    && reader.readBlock(Duration.ZERO) == null
                    && reader.getLastError() == null);
            assertThat(reader.getStatistics().certifiedPosition()).isOne();
        }
    }

    @Test
    void continuesAfterInvalidPayloads() {
        SealedPayload valid = sealPayment(0, 0);
        byte[] corruptSlot = valid.payload().toByteArray();
        corruptSlot[100] ^= 1;
        orderBlock(
                new SealedPayload(valid.attributes(), Bytes.wrap(corruptSlot)),
                new SealedPayload(valid.attributes(), Bytes.EMPTY),
                valid);
        Instant cutOff = Instant.now().plusMillis(1);
        cluster.getLedger().certifiesEmptyBlocks = true;

        try (InboxReader reader = openReader(0)) {
            assertThat(readEntries(reader, 3))
                    .extracting(InboxEntry::status)
                    .containsExactly(PayloadStatus.INVALID, PayloadStatus.INVALID, PayloadStatus.VALID);
            assertThat(reader.getMissCountsByMember()).isEqualTo(Map.of(1, 2L));
            FakeCluster.waitUntil(() -> reader.getWatermark().isAfter(cutOff));
        }
    }

    @Test
    void stopsTheWatermarkAtAnEntryWhoseKeyIsMissing() throws IOException {
        SealedPayload forOldKey = sealPayment(1, 0);
        Keyring otherKeyring = Keyring.openOrCreate(directory.resolve("other"));
        Bytes newKey = publishKey(0, otherKeyring);
        orderBlock(sealPayment(0, 0));
        cluster.getLedger().clockOffsetMillis = 60_000;
        orderBlock(forOldKey);

        try (InboxReader reader = openReader(0)) {
            InboxBlock undecided = reader.readBlock(FakeCluster.TIMEOUT);
            InboxBlock later = reader.readBlock(FakeCluster.TIMEOUT);

            assertThat(undecided.entries())
                    .extracting(InboxEntry::status)
                    .containsExactly(PayloadStatus.KEY_UNAVAILABLE);
            assertThat(later.entries()).extracting(InboxEntry::plaintext).isEqualTo(createPayloads(1, 2));
            assertThat(reader.getWatermark()).isEqualTo(getTime(undecided)).isBefore(getTime(later));
        }
        Files.copy(otherKeyring.getKeyFile(newKey), keyring.getKeyFile(newKey));
        try (InboxReader reader = openReader(0)) {
            assertThat(readEntries(reader, 2)).extracting(InboxEntry::plaintext).isEqualTo(createPayloads(0, 2));
        }
    }

    @Test
    void readsABlockOfSeveralChunksWithANewKeyBlockPerEntry() {
        int entryCount = 2 * InboxMessages.MAX_CHUNK_ENTRIES + 1;
        synchronized (cluster.getLedger()) {
            for (int index = 0; index < entryCount; index++) {
                sealer = index < 100 ? createSealer() : sealer;
                cluster.getLedger().queueEnvelope(createEnvelope(sealPayment(index, 0)));
            }
        }

        try (InboxReader reader = openReader(0)) {
            assertThat(reader.readBlock(FakeCluster.TIMEOUT).entries())
                    .extracting(InboxEntry::plaintext)
                    .isEqualTo(createPayloads(0, entryCount));
        }
    }

    /** The standard load gives a member 37 of a block's entries. */
    @Test
    void downloadsLittleMoreThanItsOwnEntries() {
        Bytes payment = Bytes.wrap(new byte[300]);
        for (int blockIndex = 0; blockIndex < 17; blockIndex++) {
            orderBlock(IntStream.range(0, 4 * 37)
                    .mapToObj(index -> index % 4 == 0
                            ? sealer.sealPayload(keys, List.of(0), payment)
                            : addressPayment(index, index % 4))
                    .toArray(SealedPayload[]::new));
        }

        try (InboxReader reader = openPinned(0, 0)) {
            long ownBytes = readEntries(reader, 17 * 37).stream()
                    .mapToLong(entry -> entry.entry().getEncodedBytes())
                    .sum();
            FakeCluster.waitUntil(() -> reader.getStatistics().receivedBytes() > ownBytes);
            assertThat(reader.getStatistics().receivedBytes()).isLessThan(ownBytes * 105 / 100);
        }
    }

    @Test
    void skipsNoBlockWhileTheKeyDirectoryIsUnavailable() {
        cluster.getValidators()
                .forEach(validator -> validator.directoryFilter = page -> DirectoryPage.getDefaultInstance());
        orderBlock(sealPayment(0, 0));
        orderBlock(addressPayment(1, 0));

        try (InboxReader reader = openReader(0)) {
            FakeCluster.waitUntil(() -> {
                assertThat(reader.readBlock(Duration.ZERO)).isNull();
                return String.valueOf(reader.getLastError()).contains("cannot fetch the key directory");
            });
            assertThat(reader.getWatermark()).isEqualTo(Instant.EPOCH);

            cluster.getValidator(3).directoryFilter = UnaryOperator.identity();
            assertThat(readEntries(reader, 2)).extracting(InboxEntry::plaintext).isEqualTo(createPayloads(0, 2));
        }
    }

    @Test
    void doesNotReportAnIdleInboxWhileABlockWaitsForTheKeyDirectory() {
        cluster.getValidators().forEach(validator -> validator.answersDirectoryRequests = false);
        cluster.getLedger().certifiesEmptyBlocks = true;
        orderBlock(sealPayment(0, 0));
        try (InboxReader reader = openReader(0)) {
            FakeCluster.waitUntil(() -> {
                assertThat(reader.readBlock(Duration.ZERO)).isNull();
                assertThat(reader.getLastError()).isNotNull();
                return reader.getLastError().getMessage().contains("key directory");
            });
        }
    }

    /** Here no validator reports the end, as if all but the source of the last head had pruned the removal. */
    @Test
    void endsTheInboxOfARemovedMemberAtItsLastHead() throws IOException {
        try (FakeCluster largeCluster = new FakeCluster(7, 1);
                InboxReader reader =
                        InboxReader.open(largeCluster.getContext(), largeCluster.getReaderCredentials(), keyring, 0)) {
            largeCluster.orderInstruction(0, Attributes.NONE.withRecipients(List.of(0)));
            EpochProof proof = largeCluster.createEpochProof(
                    new ProposalBuilder(largeCluster.getContext().getCommittee(), 0)
                            .removeMember(0)
                            .build(),
                    5);
            largeCluster.getValidators().forEach(validator -> validator.setEpochProofs(proof));

            assertThat(readEntries(reader, 1)).hasSize(1);
            assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT))
                    .hasMessage("REVOKED: memberIndex=0 is removed, and its inbox has no entry from ordinal=1 on");
        }
    }

    @Test
    void findsTheOneValidatorThatRetainsAnOrdinalAndOtherwiseReportsTheFirstRetainedOne() {
        orderBlock(sealPayment(0, 0), sealPayment(1, 0));
        orderBlock(sealPayment(2, 0));
        cluster.getValidators().subList(0, 3).forEach(validator -> validator.setFirstRetainedPosition(4));
        try (InboxReader reader = openReader(0)) {
            assertThat(readEntries(reader, 3)).hasSize(3);
        }

        cluster.getValidator(3).setFirstRetainedPosition(4);
        try (InboxReader reader = openReader(0)) {
            assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT))
                    .hasMessageStartingWith("PRUNED")
                    .isInstanceOfSatisfying(
                            ClientException.class,
                            error -> assertThat(error.getError().getFirstRetainedOrdinal())
                                    .isEqualTo(2));
        }
    }

    @Test
    void advancesTheWatermarkOfAnEmptyInboxBeforeProtocolVersion4() throws IOException {
        try (FakeCluster oldCluster = new FakeCluster(4, 1, List.of(), ProtocolRules.SESSION_VERSION - 1);
                InboxReader reader =
                        InboxReader.open(oldCluster.getContext(), oldCluster.getReaderCredentials(), keyring, 0)) {
            Instant cutOff = Instant.now();
            oldCluster.getLedger().certifiesEmptyBlocks = true;
            FakeCluster.waitUntil(() -> reader.readBlock(Duration.ZERO) == null
                    && reader.getWatermark().isAfter(cutOff));

            oldCluster.activateSessionVersion();
            oldCluster.orderInstruction(0, Attributes.NONE.withRecipients(List.of(0)));
            assertThat(readEntries(reader, 1)).extracting(InboxEntry::plaintext).isEqualTo(createPayloads(0, 1));
        }
    }

    @Test
    void throwsAfterItIsClosed() {
        orderBlock(addressPayment(0, 0));
        orderBlock(addressPayment(1, 0));
        InboxReader reader = openReader(0);
        readEntries(reader, 1);
        reader.close();
        assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT)).hasMessage("UNAVAILABLE: the reader is closed");
    }

    @Test
    void provesTheEndOfARemovedMembersInboxAlthoughTheRefusalsPrecedeTheHeads() throws Exception {
        try (FakeCluster largeCluster = new FakeCluster(7, 1);
                InboxReader reader =
                        InboxReader.open(largeCluster.getContext(), largeCluster.getReaderCredentials(), keyring, 1)) {
            largeCluster.orderInstruction(0, Attributes.NONE.withRecipients(List.of(0)));
            EpochProof proof = largeCluster.createEpochProof(
                    new ProposalBuilder(largeCluster.getContext().getCommittee(), 0)
                            .removeMember(0)
                            .build(),
                    5);
            largeCluster.getValidators().forEach(validator -> {
                validator.setEpochProofs(proof);
                validator.revokesInboxStreams = true;
                validator.inboxStatusFilter =
                        status -> validator.hasRevokedInboxStream ? status : InboxStatus.getDefaultInstance();
            });

            assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT)).hasMessageStartingWith("REVOKED");

            assertThat(reader.isComplete()).isTrue();
            assertThat(reader.getWatermark()).isAfter(Instant.EPOCH);
        }
    }

    private InboxReader openReader(long fromOrdinal) {
        return InboxReader.open(cluster.getContext(), cluster.getReaderCredentials(), keyring, fromOrdinal);
    }

    private InboxReader openPinned(long fromOrdinal, int validatorIndex) {
        return InboxReader.openPinned(
                cluster.getContext(), cluster.getReaderCredentials(), keyring, fromOrdinal, validatorIndex);
    }

    private PayloadSealer createSealer() {
        return new PayloadSealer(
                cluster.getContext().getSigningContext().clusterId(),
                cluster.getGatewayCredentials(1).getClientId(),
                1,
                /* sharesKeyBlocks= */ true);
    }

    private Bytes publishKey(int memberIndex, Keyring memberKeyring) {
        KeyPublication publication = new KeyPublication(memberIndex, memberKeyring.createKey(), false);
        cluster.orderEnvelope(Envelope.signKeyPublication(
                cluster.getContext().getSigningContext(),
                cluster.getMemberCredentials(memberIndex).getKey(),
                keys.getKeyCount(memberIndex),
                publication));
        keys = keys.withPublications(List.of(publication));
        return publication.publicKey();
    }

    private SealedPayload sealPayment(int paymentIndex, Integer... recipients) {
        return sealer.sealPayload(keys, List.of(recipients), FakeCluster.createPayload(paymentIndex));
    }

    private static SealedPayload addressPayment(int paymentIndex, Integer... recipients) {
        return new SealedPayload(
                Attributes.NONE.withRecipients(List.of(recipients)), FakeCluster.createPayload(paymentIndex));
    }

    private void orderBlock(SealedPayload... payloads) {
        cluster.orderEnvelope(createEnvelope(payloads));
    }

    private Envelope createEnvelope(SealedPayload... payloads) {
        Envelope envelope = Envelope.createUnsigned(
                new EnvelopeHeader(
                        WireFormat.V4,
                        EntryKind.INSTRUCTION,
                        false,
                        cluster.getGatewayCredentials(1).getClientId()),
                nextSequence,
                Stream.of(payloads).map(SealedPayload::payload).toList(),
                Stream.of(payloads).map(SealedPayload::attributes).toList());
        nextSequence = envelope.getEndSequence();
        return envelope;
    }

    private static List<Bytes> createPayloads(int firstIndex, int endIndex) {
        return IntStream.range(firstIndex, endIndex)
                .mapToObj(FakeCluster::createPayload)
                .toList();
    }

    private static Instant getTime(InboxBlock block) {
        return Instant.ofEpochMilli(block.checkpoint().header().timestampMillis());
    }

    private static List<InboxEntry> readEntries(InboxReader reader, long endOrdinal) {
        List<InboxEntry> entries = new ArrayList<>();
        while (reader.getNextOrdinal() < endOrdinal) {
            InboxBlock block = reader.readBlock(FakeCluster.TIMEOUT);
            assertThat(block).isNotNull();
            entries.addAll(block.entries());
        }
        return entries;
    }
}
