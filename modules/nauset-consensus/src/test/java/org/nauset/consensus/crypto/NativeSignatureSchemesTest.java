package org.nauset.consensus.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.protocol.crypto.BlsKeys;
import org.nauset.protocol.crypto.DealtKeys;
import org.nauset.protocol.crypto.ThresholdDealer;
import org.nauset.protocol.crypto.VerifyingKey;
import supranational.blst.P1_Affine;

class NativeSignatureSchemesTest {
    private static final byte[] MESSAGE = {7};

    private final SignatureSchemes schemes = new NativeSignatureSchemes();
    private final Random random = new Random(1);

    @ParameterizedTest
    @CsvSource({"1,1", "1,3", "2,4", "3,4", "5,7", "6,16", "11,16", "22,64", "43,64", "50,150", "101,150", "150,400"})
    void combinesEverySubsetToTheSameSignature(int threshold, int shareCount) {
        DealtKeys keys = ThresholdDealer.dealKeys(threshold, shareCount, random);
        byte[][] shares = signShares(keys);
        byte[] expectedSignature = combineRandomSubset(shares, threshold);
        VerifyingKey groupKey = schemes.decodeBlsKey(keys.groupPublicKey());
        assertThat(groupKey.verify(MESSAGE, expectedSignature)).isTrue();
        for (int i = 0; i < 20; i++) {
            assertThat(combineRandomSubset(shares, threshold)).isEqualTo(expectedSignature);
        }
        assertThat(combineRandomSubset(shares, shareCount)).isEqualTo(expectedSignature);
        if (threshold > 1) {
            assertThat(groupKey.verify(MESSAGE, combineRandomSubset(shares, threshold - 1)))
                    .isFalse();
        }
    }

    @Test
    void returnsAnInvalidSignatureForABadShare() {
        DealtKeys keys = ThresholdDealer.dealKeys(3, 3, random);
        VerifyingKey groupKey = schemes.decodeBlsKey(keys.groupPublicKey());
        byte[][] shares = signShares(keys);
        byte[] infinity = new byte[48];
        infinity[0] = (byte) 0xc0;
        List<byte[]> badShares = new ArrayList<>(List.of(new byte[0], new byte[48], new byte[96], infinity, shares[0]));
        for (int i = 0; i < 50; i++) {
            byte[] randomShare = new byte[48];
            random.nextBytes(randomShare);
            randomShare[0] = (byte) (0x80 | (randomShare[0] & 0x0f));
            badShares.add(randomShare);
        }
        for (byte[] badShare : badShares) {
            shares[2] = badShare;
            assertThat(groupKey.verify(MESSAGE, combineRandomSubset(shares, 3))).isFalse();
        }
    }

    @Test
    void hintsNeverChangeTheResult() {
        byte[][] shares = signShares(ThresholdDealer.dealKeys(3, 3, random));
        byte[] validShare = shares[2];
        byte[] negatedShare = validShare.clone();
        negatedShare[0] ^= 0x20;
        byte[] unflaggedShare = validShare.clone();
        unflaggedShare[0] &= 0x1f;
        byte[] infinity = new byte[48];
        infinity[0] = (byte) 0xc0;
        List<byte[]> candidates = List.of(validShare, negatedShare, unflaggedShare, shares[0], infinity, new byte[48]);
        assertThat(schemes.computeShareHint(validShare))
                .isEqualTo(Arrays.copyOfRange(new P1_Affine(validShare).serialize(), 48, 96));
        for (byte[] share : candidates) {
            shares[2] = share;
            byte[] expectedResult = combineRandomSubset(shares, 3);
            for (byte[] hintedShare : candidates) {
                shares[2] = ByteBuffer.allocate(96)
                        .put(share)
                        .put(schemes.computeShareHint(hintedShare))
                        .array();
                assertThat(combineRandomSubset(shares, 3)).isEqualTo(expectedResult);
            }
        }
    }

    private static byte[][] signShares(DealtKeys keys) {
        return keys.secretShares().stream()
                .map(secretShare -> BlsKeys.createSigningKey(secretShare).sign(MESSAGE))
                .toArray(byte[][]::new);
    }

    private byte[] combineRandomSubset(byte[][] shares, int subsetSize) {
        List<Integer> indexes =
                new ArrayList<>(IntStream.range(0, shares.length).boxed().toList());
        Collections.shuffle(indexes, random);
        int[] signerIndexes =
                indexes.stream().limit(subsetSize).mapToInt(Integer::intValue).toArray();
        return schemes.combineShares(
                signerIndexes,
                Arrays.stream(signerIndexes).mapToObj(index -> shares[index]).toArray(byte[][]::new));
    }
}
