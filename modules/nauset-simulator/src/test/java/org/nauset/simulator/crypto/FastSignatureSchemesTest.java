package org.nauset.simulator.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.crypto.DealtKeys;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.simulator.engine.SeededRandom;

class FastSignatureSchemesTest {
    private static final byte[] MESSAGE = {1, 2, 3};

    private final FastSignatureSchemes schemes = new FastSignatureSchemes();
    private final DealtKeys keys = FastSignatureSchemes.dealKeys(5, 7, new SeededRandom(1));
    private final VerifyingKey groupKey = schemes.decodeBlsKey(keys.groupPublicKey());

    @Test
    void anyThresholdOfSharesCombinesToOneValidSignature() {
        byte[] signature = combineShares(0, 1, 2, 3, 4);
        assertThat(groupKey.verify(MESSAGE, signature)).isTrue();
        assertThat(combineShares(6, 2, 5, 0, 3)).isEqualTo(signature);
        assertThat(groupKey.verify(new byte[] {4}, signature)).isFalse();
    }

    @Test
    void tooFewSharesCombineToAnInvalidSignature() {
        assertThat(groupKey.verify(MESSAGE, combineShares(0, 1, 2, 3))).isFalse();
    }

    @Test
    void oneWrongShareInvalidatesTheSignature() {
        byte[] signature = schemes.combineShares(new int[] {0, 1, 2, 3, 4}, signShares(0, 1, 2, 3, 5));
        assertThat(groupKey.verify(MESSAGE, signature)).isFalse();
    }

    private byte[] combineShares(int... signers) {
        return schemes.combineShares(signers, signShares(signers));
    }

    private byte[][] signShares(int... signers) {
        return Arrays.stream(signers)
                .mapToObj(signer -> FastSignatureSchemes.createShareKey(
                                keys.secretShares().get(signer))
                        .sign(MESSAGE))
                .toArray(byte[][]::new);
    }
}
