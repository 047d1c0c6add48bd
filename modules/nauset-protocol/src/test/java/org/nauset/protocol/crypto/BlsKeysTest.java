package org.nauset.protocol.crypto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import supranational.blst.P1;
import supranational.blst.P1_Affine;

class BlsKeysTest {
    private static final byte[] MESSAGE = {1, 2, 3};

    private final DealtKeys keys = ThresholdDealer.dealKeys(2, 4, new Random(1));
    private final byte[] signature =
            BlsKeys.createSigningKey(keys.secretShares().get(0)).sign(MESSAGE);
    private final VerifyingKey verifyingKey =
            BlsKeys.decodeVerifyingKey(keys.sharePublicKeys().get(0));

    @Test
    void verifiesOnlyTheSignedMessageUnderTheSigningKey() {
        assertThat(verifyingKey.verify(MESSAGE, signature)).isTrue();
        assertThat(verifyingKey.verify(new byte[0], signature)).isFalse();
        assertThat(BlsKeys.decodeVerifyingKey(keys.groupPublicKey()).verify(MESSAGE, signature))
                .isFalse();
    }

    @Test
    void rejectsUncompressedInfiniteAndMalformedSignatures() {
        assertThat(verifyingKey.verify(MESSAGE, new P1_Affine(signature).serialize()))
                .isFalse();
        assertThat(verifyingKey.verify(MESSAGE, new P1().compress())).isFalse();
        assertThat(verifyingKey.verify(MESSAGE, new byte[0])).isFalse();
        Random random = new Random(2);
        for (int i = 0; i < 100; i++) {
            random.nextBytes(signature);
            assertThat(verifyingKey.verify(MESSAGE, signature)).isFalse();
        }
    }

    @Test
    void rejectsASignatureWithATorsionComponent() {
        byte[] encodedPoint = new byte[48];
        encodedPoint[0] = (byte) 0x80;
        encodedPoint[47] = 4;
        // Double-and-add by the group order leaves the torsion component. P1.mult assumes a point of G1.
        P1 curvePoint = new P1(encodedPoint);
        P1 torsionPoint = new P1();
        for (int bitIndex = BlsKeys.GROUP_ORDER.bitLength() - 1; bitIndex >= 0; bitIndex--) {
            torsionPoint.dbl();
            if (BlsKeys.GROUP_ORDER.testBit(bitIndex)) {
                torsionPoint.add(curvePoint);
            }
        }
        assertThat(torsionPoint.is_inf()).isFalse();
        assertThat(verifyingKey.verify(
                        MESSAGE, new P1(signature).add(torsionPoint).compress()))
                .isFalse();
    }

    @Test
    void batchFailsIfItsSignaturesAreValidOnlyAsASum() {
        List<byte[]> messages = List.of(MESSAGE, new byte[] {4});
        byte[] second = BlsKeys.createSigningKey(keys.secretShares().get(0)).sign(messages.get(1));

        assertThat(BlsKeys.verifyBatch(verifyingKey, messages, List.of(signature, second)))
                .isTrue();
        assertThat(BlsKeys.verifyBatch(verifyingKey, messages, List.of(second, signature)))
                .isFalse();
        assertThat(BlsKeys.verifyBatch(verifyingKey, messages, List.of(signature, new byte[48])))
                .isFalse();
    }

    @Test
    void rejectsDegenerateKeys() {
        byte[] infinity = new byte[96];
        infinity[0] = (byte) 0xc0;
        assertThatThrownBy(() -> BlsKeys.decodeVerifyingKey(infinity)).hasMessageContaining("finite");
        assertThatThrownBy(() -> BlsKeys.createSigningKey(new byte[32])).hasMessageContaining("zero");
        assertThatThrownBy(() -> BlsKeys.createSigningKey(BlsKeys.GROUP_ORDER.toByteArray()))
                .hasMessageContaining("group order");
    }
}
