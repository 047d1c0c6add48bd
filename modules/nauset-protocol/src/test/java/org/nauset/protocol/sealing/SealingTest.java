package org.nauset.protocol.sealing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.crypto.HpkeKeys;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.KeyPublication;

class SealingTest {
    private static final Digest CLUSTER_ID = new Digest(1, 1, 1, 1);
    private static final Digest GATEWAY_ID = new Digest(2, 2, 2, 2);
    private static final int SENDER = 1;
    private static final int MEMBER_COUNT = 10;
    private static final Bytes PAYMENT = Bytes.wrap("pay 100".getBytes(UTF_8));

    private final AtomicLong clockNanos = new AtomicLong();
    private final PayloadSealer sealer = new PayloadSealer(CLUSTER_ID, GATEWAY_ID, SENDER, clockNanos::get, 1000);
    private final List<Keyring> keyrings = new ArrayList<>();
    private KeyDirectory directory = KeyDirectory.EMPTY;

    @BeforeEach
    void publishKeys(@TempDir Path root) {
        for (int memberIndex = 0; memberIndex < MEMBER_COUNT; memberIndex++) {
            keyrings.add(Keyring.openOrCreate(root.resolve("member-" + memberIndex)));
            rotateKey(memberIndex);
        }
    }

    @Test
    void onlyThePartiesReadThePayload() {
        Set<Integer> recipients = Set.of(0, 2, 3, 4, 5, 6, 7, 8);
        Entry entry = createEntry(sealer.sealPayload(directory, recipients, PAYMENT));

        assertThat(entry.payload().getLength() - PAYMENT.getLength())
                .isEqualTo(sealer.computeOverheadBytes(recipients))
                .isEqualTo(28 + 80 * 9);
        for (int memberIndex = 0; memberIndex < 9; memberIndex++) {
            assertThat(openEntry(memberIndex, entry)).isEqualTo(new OpenedPayload(PayloadStatus.VALID, PAYMENT));
        }
        assertThat(openEntry(9, entry)).isEqualTo(OpenedPayload.KEY_UNAVAILABLE);
    }

    @Test
    void aMemberThatNamesItselfHasOneSlotAndAnEmptyPlaintextIsValid() {
        Entry entry = createEntry(sealer.sealPayload(directory, Set.of(SENDER), Bytes.EMPTY));
        assertThat(entry.payload().getLength()).isEqualTo(108);
        assertThat(openEntry(SENDER, entry)).isEqualTo(new OpenedPayload(PayloadStatus.VALID, Bytes.EMPTY));
    }

    @Test
    void everyChangedBitAndEveryTruncationIsInvalidForBothParties() {
        SealedPayload sealed = sealer.sealPayload(directory, Set.of(2), PAYMENT);
        for (int memberIndex : List.of(SENDER, 2)) {
            PayloadOpener opener = new PayloadOpener(CLUSTER_ID, keyrings.get(memberIndex));
            for (int bitIndex = 0; bitIndex < sealed.payload().getLength() * Byte.SIZE; bitIndex++) {
                byte[] changed = sealed.payload().toByteArray();
                changed[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
                assertThat(opener.openEntry(
                                createEntry(new SealedPayload(sealed.attributes(), Bytes.wrap(changed))), directory))
                        .as("bitIndex=%s", bitIndex)
                        .isEqualTo(OpenedPayload.INVALID);
            }
            for (int length = 0; length < sealed.payload().getLength(); length++) {
                Bytes truncated = sealed.payload().slice(0, length);
                assertThat(opener.openEntry(createEntry(new SealedPayload(sealed.attributes(), truncated)), directory))
                        .isEqualTo(OpenedPayload.INVALID);
            }
            assertThat(opener.openEntry(createEntry(sealed), directory).plaintext())
                    .isEqualTo(PAYMENT);
        }
    }

    /** The small-order coordinates, and the encodings p, p + 1 and 2^256 - 1, in little-endian order. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "0000000000000000000000000000000000000000000000000000000000000000",
                "0100000000000000000000000000000000000000000000000000000000000000",
                "e0eb7a7c3b41b8ae1656e3faf19fc46ada098deb9c32b1fd866205165f49b800",
                "5f9c95bca3508c24b1d0b1559c83ef5b04445cc4581c8e86d8224eddd09f1157",
                "ecffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
                "edffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
                "eeffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff7f",
                "ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff"
            })
    void aDegeneratePointIsNoAdmissibleKeyAndMakesASlotInvalidForBothParties(String pointHex) {
        Bytes point = Bytes.parseHex(pointHex);
        assertThat(HpkeKeys.isAdmissibleKey(point.toByteArray())).isFalse();

        SealedPayload sealed = sealer.sealPayload(directory, Set.of(2), PAYMENT);
        byte[] changed = sealed.payload().toByteArray();
        point.toByteBuffer().get(changed, KeyBlock.SLOT_BYTES, point.getLength());
        Entry entry = createEntry(new SealedPayload(sealed.attributes(), Bytes.wrap(changed)));
        assertThat(List.of(openEntry(SENDER, entry), openEntry(2, entry))).containsOnly(OpenedPayload.INVALID);
    }

    /** Member 0 has the first slot, so member 2 opens that one if it holds a copy of its key. */
    @Test
    void aCopiedKeyOrAKeyOnTheTwistChangesNoOtherPartysResult() {
        Bytes twistKey = Bytes.parseHex("02" + "00".repeat(31));
        for (Bytes publicKey : List.of(keyrings.get(2).listPublicKeys().get(0), twistKey)) {
            directory = directory.withPublications(List.of(new KeyPublication(0, publicKey, true)));
            SealedPayload sealed = sealer.sealPayload(directory, Set.of(0, 2), PAYMENT);
            byte[] changed = sealed.payload().toByteArray();
            changed[3 * KeyBlock.SLOT_BYTES - 1] ^= 1;

            for (int memberIndex : List.of(SENDER, 2)) {
                assertThat(openEntry(memberIndex, createEntry(sealed)).plaintext())
                        .isEqualTo(PAYMENT);
                assertThat(openEntry(
                                memberIndex, createEntry(new SealedPayload(sealed.attributes(), Bytes.wrap(changed)))))
                        .isEqualTo(OpenedPayload.INVALID);
            }
            assertThat(openEntry(0, createEntry(sealed))).isEqualTo(OpenedPayload.KEY_UNAVAILABLE);
        }
    }

    @Test
    void aCopyIsInvalidInAnotherContextEvenAfterTheOriginalIsCached() {
        SealedPayload sealed = sealer.sealPayload(directory, Set.of(2), PAYMENT);
        PayloadOpener opener = new PayloadOpener(CLUSTER_ID, keyrings.get(2));
        assertThat(opener.openEntry(createEntry(sealed), directory).status()).isEqualTo(PayloadStatus.VALID);

        assertThat(List.of(
                        createEntry(Digest.ZERO, sealed),
                        createEntry(new SealedPayload(
                                sealed.attributes().withRecipients(Set.of(SENDER, 2)), sealed.payload())),
                        createEntry(new SealedPayload(sealed.attributes().withDirectoryVersion(4), sealed.payload()))))
                .allSatisfy(
                        copy -> assertThat(opener.openEntry(copy, directory)).isEqualTo(OpenedPayload.INVALID));
        assertThat(new PayloadOpener(Digest.ZERO, keyrings.get(2)).openEntry(createEntry(sealed), directory))
                .isEqualTo(OpenedPayload.INVALID);
    }

    @Test
    void aRequestDigestIsNotPartOfTheContext() {
        SealedPayload sealed = sealer.sealPayload(directory, Set.of(2), PAYMENT);
        Entry entry = createEntry(
                new SealedPayload(sealed.attributes().withRequestDigest(Bytes.wrap(new byte[32])), sealed.payload()));
        assertThat(openEntry(2, entry).plaintext()).isEqualTo(PAYMENT);
    }

    @Test
    void aKeyBlockLastsUntilAPartyRotatesOrALimitIsReached() {
        Bytes first = sealKeyBlock();
        rotateKey(5);
        clockNanos.set(PayloadSealer.KEY_BLOCK_LIFETIME_NANOS - 1);
        assertThat(sealKeyBlock()).isEqualTo(first);

        clockNanos.incrementAndGet();
        Bytes second = sealKeyBlock();
        assertThat(second).isNotEqualTo(first);
        assertThat(IntStream.range(1, 1000).mapToObj(index -> sealKeyBlock())).containsOnly(second);
        Bytes third = sealKeyBlock();
        assertThat(third).isNotEqualTo(second);

        rotateKey(2);
        assertThat(sealKeyBlock()).isNotEqualTo(third);
    }

    @Test
    void concurrentSealsOfOnePlaintextRepeatNoNonce() {
        assertThat(IntStream.range(0, 5000)
                        .parallel()
                        .mapToObj(index -> sealer.sealPayload(directory, Set.of(2), PAYMENT)
                                .payload()
                                .slice(160, 12))
                        .toList())
                .doesNotHaveDuplicates();
    }

    @Test
    void entriesFromBeforeAndAfterARotationOpen() {
        Entry before = createEntry(sealer.sealPayload(directory, Set.of(2), PAYMENT));
        rotateKey(2);
        Entry after = createEntry(sealer.sealPayload(directory, Set.of(2), PAYMENT));

        assertThat(before.attributes().getDirectoryVersion()).isEqualTo(3);
        assertThat(after.attributes().getDirectoryVersion()).isEqualTo(MEMBER_COUNT + 1);
        assertThat(openEntry(2, before).plaintext()).isEqualTo(PAYMENT);
        assertThat(openEntry(2, after).plaintext()).isEqualTo(PAYMENT);
    }

    @Test
    void anOldDirectoryGivesAnErrorAndNoVerdict() {
        KeyDirectory oldDirectory = directory;
        rotateKey(2);
        Entry entry = createEntry(sealer.sealPayload(directory, Set.of(2), PAYMENT));
        PayloadOpener opener = new PayloadOpener(CLUSTER_ID, keyrings.get(2));

        assertThatThrownBy(() -> opener.openEntry(entry, oldDirectory)).hasMessageContaining("directoryVersion=11");
        assertThat(opener.openEntry(entry, directory).plaintext()).isEqualTo(PAYMENT);
    }

    @Test
    void sealingNeedsARecipientAndEveryPartysKey() {
        assertThatThrownBy(() -> sealer.sealPayload(directory, Set.of(), PAYMENT))
                .hasMessageContaining("recipientCount=0");
        assertThatThrownBy(() -> sealer.sealPayload(directory, Set.of(MEMBER_COUNT), PAYMENT))
                .hasMessageContaining("partyIndexes=[1, 10]");
    }

    @Test
    void theVerdictCacheIsBoundedAndCountsMissesBySender() {
        PayloadOpener opener = new PayloadOpener(CLUSTER_ID, keyrings.get(2), 1);
        Entry first = createEntry(sealer.sealPayload(directory, Set.of(2), PAYMENT));
        Entry second = createEntry(sealer.sealPayload(directory, Set.of(2, 3), PAYMENT));

        List.of(first, first, first).forEach(entry -> opener.openEntry(entry, directory));
        assertThat(opener.getMissCountsByMember()).isEqualTo(Map.of(SENDER, 1L));
        List.of(second, first)
                .forEach(entry -> assertThat(opener.openEntry(entry, directory).plaintext())
                        .isEqualTo(PAYMENT));
        assertThat(opener.getMissCountsByMember()).isEqualTo(Map.of(SENDER, 3L));
    }

    private void rotateKey(int memberIndex) {
        directory = directory.withPublications(List.of(
                new KeyPublication(memberIndex, keyrings.get(memberIndex).createKey(), false)));
    }

    private Bytes sealKeyBlock() {
        return sealer.sealPayload(directory, Set.of(2), PAYMENT).payload().slice(0, 2 * KeyBlock.SLOT_BYTES);
    }

    private OpenedPayload openEntry(int memberIndex, Entry entry) {
        return new PayloadOpener(CLUSTER_ID, keyrings.get(memberIndex)).openEntry(entry, directory);
    }

    private static Entry createEntry(SealedPayload sealed) {
        return createEntry(GATEWAY_ID, sealed);
    }

    private static Entry createEntry(Digest gatewayId, SealedPayload sealed) {
        return new Entry(
                WireFormat.V4,
                0,
                EntryKind.INSTRUCTION,
                SENDER,
                gatewayId,
                0,
                0,
                sealed.payload(),
                sealed.attributes());
    }
}
