package org.nauset.protocol.crypto;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

/** The vectors are those of RFC 9180, appendix A.1.1, and of RFC 5869, appendix A.1. */
class HpkeKeysTest {
    private static final byte[] INFO = "Ode on a Grecian Urn".getBytes(US_ASCII);
    private static final byte[] PLAINTEXT = "Beauty is truth, truth beauty".getBytes(US_ASCII);
    private static final byte[] EPHEMERAL_SEED =
            parseHex("7268600d403fce431561aef583ee1613527cff655c1343f29812e66706df3234");
    private static final byte[] RECIPIENT_SEED =
            parseHex("6db9df30aa07dd42ee5e8181afdb977e538f5e1fec8a06223f33f7013e525037");
    private static final byte[] RECIPIENT_KEY =
            parseHex("3948cfe0ad1ddb695d780e59077195da6c56506b027329794ab02bca80815c4d");

    @Test
    void derivesThePublicKeyOfRfc9180() {
        assertThat(HpkeKeys.derivePublicKey(RECIPIENT_SEED)).isEqualTo(RECIPIENT_KEY);
    }

    @Test
    void encryptsTheFirstMessageOfRfc9180() {
        assertThat(HpkeKeys.encryptWithEphemeralSeed(
                        RECIPIENT_KEY, INFO, "Count-0".getBytes(US_ASCII), PLAINTEXT, EPHEMERAL_SEED))
                .hasValue(
                        parseHex(
                                "37fda3567bdbd628e88668c3c8d7e97d1d1253b6d4ea6d44c150f741f1bf4431"
                                        + "f938558b5d72f1a23810b4be2ab4f84331acc02fc97babc53a52ae8218a355a96d8770ac83d07bea87e13c512a"));
    }

    @Test
    void decryptsADeterministicMessageOnlyWithItsContext() {
        byte[] message = HpkeKeys.encryptWithEphemeralSeed(RECIPIENT_KEY, INFO, new byte[0], PLAINTEXT, EPHEMERAL_SEED)
                .orElseThrow();
        assertThat(HpkeKeys.decryptMessage(RECIPIENT_SEED, INFO, message)).hasValue(PLAINTEXT);
        assertThat(HpkeKeys.decryptMessage(RECIPIENT_SEED, PLAINTEXT, message)).isEmpty();
    }

    @Test
    void rejectsKeysOfSmallOrderOnBothSides() {
        assertThat(HpkeKeys.encryptWithEphemeralSeed(new byte[32], INFO, new byte[0], PLAINTEXT, EPHEMERAL_SEED))
                .isEmpty();
        assertThat(HpkeKeys.decryptMessage(RECIPIENT_SEED, INFO, new byte[80])).isEmpty();
    }

    @Test
    void derivesTheOutputOfRfc5869() {
        assertThat(HpkeKeys.deriveBytes(
                        parseHex("0b".repeat(22)),
                        parseHex("000102030405060708090a0b0c"),
                        parseHex("f0f1f2f3f4f5f6f7f8f9"),
                        42))
                .isEqualTo(parseHex(
                        "3cb25f25faacd57a90434f64d0362f2a2d2d0a90cf1a5a4c5db02d56ecc4c5bf34007208d5b887185865"));
    }

    private static byte[] parseHex(String hex) {
        return HexFormat.of().parseHex(hex);
    }
}
