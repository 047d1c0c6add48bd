package org.nauset.consensus.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.block.BlockInboxes;
import org.nauset.protocol.block.DirectoryDigest;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxHead;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.crypto.HpkeKeys;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SampleValues;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.envelope.EnvelopeHeader;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.genesis.Member;

/** The gateway belongs to member 0, and the committee has the members 0 to 3. */
class InboxRulesTest {
    private final TestLedgerState state = new TestLedgerState();
    private final SampleValues samples = new SampleValues(1);

    @Test
    void publicationNeedsTheMembersSignatureAndNextSequenceNumber() {
        Envelope first = signPublication(1, 0, false);
        Envelope second = signPublication(1, 1, false);
        assertThat(state.ledger.getRegistry().isObsolete(second)).isFalse();
        assertThat(state.executeEnvelope(second)).isEqualTo(EnvelopeOutcome.OUT_OF_ORDER);
        assertThat(state.executeEnvelope(signAsMember(2, 0, first.decodeKeyPublication())))
                .isEqualTo(EnvelopeOutcome.BAD_SIGNATURE);
        assertThat(state.executeEnvelope(signAsMember(2, 0, new KeyPublication(9, createPublicKey(), false))))
                .isEqualTo(EnvelopeOutcome.BAD_SIGNATURE);

        List.of(first, signPublication(1, 0, false), second, first).forEach(state::executeEnvelope);

        assertThat(state.entries)
                .extracting(Entry::payload)
                .containsExactly(
                        first.getPayloads().getFirst(), second.getPayloads().getFirst());
        assertThat(state.entries).extracting(Entry::ordinal).containsExactly(0L, 1L);
        assertThat(state.ledger.getRegistry().isObsolete(second)).isTrue();
        Digest expectedDigest = DirectoryDigest.computeNext(
                DirectoryDigest.computeNext(Digest.ZERO, first.decodeKeyPublication()), second.decodeKeyPublication());
        assertThat(state.createReplicas())
                .extracting(replica -> replica.ledger.copyInboxState().directoryDigest())
                .containsOnly(expectedDigest);
    }

    /** The five canonical encodings of small order, then the base point plus the prime, and with the unused bit set. */
    @ParameterizedTest
    @CsvSource({
        "0000000000000000000000000000000000000000000000000000000000000000, true",
        "0100000000000000000000000000000000000000000000000000000000000000, true",
        "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800, true",
        "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157, true",
        "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f, true",
        "f6ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f, false",
        "0900000000000000000000000000000000000000000000000000000000000080, false"
    })
    void smallOrderAndNonCanonicalKeysAreRejected(String hexKey, boolean hasSmallOrder) {
        byte[] key = HexFormat.of().parseHex(hexKey);
        assertThat(HpkeKeys.encryptMessage(key, new byte[0], new byte[0]).isEmpty())
                .isEqualTo(hasSmallOrder);
        KeyPublication publication = new KeyPublication(1, Bytes.wrap(key), false);
        assertThat(state.executeEnvelope(signAsMember(1, 0, publication))).isEqualTo(EnvelopeOutcome.BAD_SIGNATURE);
    }

    @Test
    void memberPublishesAtMost64KeysPerEpoch() {
        for (int sequence = 0; sequence < 64; sequence++) {
            state.executeEnvelope(signPublication(1, sequence, false));
        }
        assertThat(state.entries).hasSize(64);
        Envelope excess = signPublication(1, 64, false);
        assertThat(state.createReplicas())
                .extracting(replica -> replica.executeEnvelope(excess))
                .containsOnly(EnvelopeOutcome.REGISTRY_FULL);
        state.executeEnvelope(signPublication(2, 0, false));

        state.changeCommittee(UnaryOperator.identity());

        assertThat(state.ledger.getRegistry().isObsolete(excess)).isFalse();
        state.executeEnvelope(excess);
        assertThat(state.entries).hasSize(66);
    }

    /** The versions 1 to 7 add keys of the members 1, 0, 1, 1, 2, 2 (retiring) and 0. Member 3 has none. */
    @ParameterizedTest
    @CsvSource({
        "3, -1, INSTRUCTION",
        "4, -1, UNDELIVERABLE",
        "65535, -1, UNDELIVERABLE",
        "3, 7, UNDELIVERABLE",
        "0, 1, UNDELIVERABLE",
        "0, 2, INSTRUCTION",
        "1, 2, UNDELIVERABLE",
        "1, 3, INSTRUCTION",
        "1, 7, INSTRUCTION",
        "1, 8, UNDELIVERABLE",
        "2, 5, UNDELIVERABLE",
        "2, 6, INSTRUCTION"
    })
    void instructionIsDeliverableToMembersWithAnAcceptableKey(
            int recipient, int directoryVersion, EntryKind expectedKind) {
        List.of(
                        signPublication(1, 0, false),
                        signPublication(0, 0, false),
                        signPublication(1, 1, false),
                        signPublication(1, 2, false),
                        signPublication(2, 0, false),
                        signPublication(2, 1, true),
                        signPublication(0, 1, false))
                .forEach(state::executeEnvelope);

        for (TestLedgerState replica : state.createReplicas()) {
            assertThat(executeInstruction(
                                    replica,
                                    Attributes.NONE
                                            .withRecipients(List.of(recipient))
                                            .withDirectoryVersion(directoryVersion))
                            .kind())
                    .isEqualTo(expectedKind);
        }
    }

    @Test
    void senderWithoutAKeyGetsAnUndeliverableEntryThatKeepsOnlyTheRequestDigest() {
        state.executeEnvelope(signPublication(1, 0, false));
        state.ledger.startBlock(1000);
        Attributes identified = Attributes.NONE.withRequestDigest(samples.createBytes(16));
        Attributes sealed = identified.withRecipients(List.of(1)).withDirectoryVersion(1);

        Entry undeliverable = executeInstruction(state, sealed);
        Entry expired = executeInstruction(state, sealed.withDeadlineMillis(999));

        assertThat(undeliverable.kind()).isEqualTo(EntryKind.UNDELIVERABLE);
        assertThat(undeliverable.payload()).isEqualTo(Bytes.EMPTY);
        assertThat(expired.isExpiry()).isTrue();
        assertThat(expired.sequence()).isEqualTo(1);
        assertThat(List.of(undeliverable.attributes(), expired.attributes())).containsOnly(identified);
    }

    @Test
    void inboxRootCoversTheCommitteeAndItsCountersOutlastAnEpoch() {
        Entry first = executeInstruction(state, Attributes.NONE.withRecipients(List.of(1, 3)));
        executeInstruction(state, Attributes.NONE.withRecipients(List.of(1, 4)));
        Entry second = executeInstruction(state, Attributes.NONE.withRecipients(List.of(1)));
        Digest expectedRoot = InboxHead.computeRoot(
                List.of(createHead(0, 0), createHead(1, 2, first, second), createHead(2, 0), createHead(3, 1, first)));
        assertThat(state.createReplicas())
                .extracting(replica -> computeRoot(replica, state.entries))
                .containsOnly(expectedRoot);

        state.changeCommittee(builder -> builder.removeMember(3)
                .putMember(new Member(
                        4,
                        "member-4",
                        "",
                        "",
                        samples.createIdentity().publicKey(),
                        samples.createIdentity().publicKey(),
                        false)));

        assertThat(executeInstruction(state, Attributes.NONE.withRecipients(List.of(3)))
                        .kind())
                .isEqualTo(EntryKind.UNDELIVERABLE);
        Entry third = executeInstruction(state, Attributes.NONE.withRecipients(List.of(1, 4)));
        assertThat(computeRoot(state, List.of(third)))
                .isEqualTo(InboxHead.computeRoot(
                        List.of(createHead(0, 0), createHead(1, 3, third), createHead(2, 0), createHead(4, 1, third))));
    }

    private static Digest computeRoot(TestLedgerState replica, List<Entry> entries) {
        return BlockInboxes.compute(replica.ledger.copyInboxState().lengths(), entries, new MerkleTree(entries))
                .computeRoot();
    }

    private static InboxHead createHead(int memberIndex, long endOrdinal, Entry... entries) {
        ByteWriter leafDigests = new ByteWriter();
        Stream.of(entries)
                .forEach(entry -> leafDigests.writeDigest(entry.computeLeaf().computeDigest()));
        return new InboxHead(memberIndex, endOrdinal, InboxHead.computeEntriesDigest(leafDigests.toBytes()));
    }

    private Entry executeInstruction(TestLedgerState replica, Attributes attributes) {
        EnvelopeHeader header = new EnvelopeHeader(
                WireFormat.V4, EntryKind.INSTRUCTION, /* isOrdered= */ true, SampleValues.GATEWAY_ID);
        replica.executeEnvelope(TestLedgerState.signAsGateway(Envelope.createUnsigned(
                header, replica.getGateway().getNextOrdinal(), List.of(samples.createBytes(8)), List.of(attributes))));
        return replica.entries.getLast();
    }

    private Bytes createPublicKey() {
        return Bytes.wrap(HpkeKeys.derivePublicKey(samples.createBytes(32).toByteArray()));
    }

    private Envelope signPublication(int memberIndex, long sequence, boolean retiresPrevious) {
        return signAsMember(memberIndex, sequence, new KeyPublication(memberIndex, createPublicKey(), retiresPrevious));
    }

    private static Envelope signAsMember(int signerIndex, long sequence, KeyPublication publication) {
        return Envelope.signKeyPublication(
                TestLedgerState.CLUSTER.getSigningContext(),
                TestLedgerState.getMemberKey(signerIndex),
                sequence,
                publication);
    }
}
