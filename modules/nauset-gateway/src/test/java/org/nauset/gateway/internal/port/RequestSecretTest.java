package org.nauset.gateway.internal.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.Set;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.nauset.client.Credentials;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/** A change of these values would make every stored receipt and journal row unrecognizable. */
class RequestSecretTest {
    private static final byte[] SECRET = Bytes.parseHex(
                    "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f")
            .toByteArray();
    private static final Digest CLUSTER_ID = new Digest(1, 2, 3, 4);

    /** The expected values are from Python's hmac module. */
    @Test
    void requestDigestHasItsStoredFormat() {
        RequestSecret secret = new RequestSecret(SECRET);
        Bytes plaintext = Bytes.parseHex("0102");

        assertThat(secret.computeRequestDigest("invoice-7", plaintext).encoded().toHex())
                .isEqualTo("b20bc27792ffa420e4dc691c2133c8bf39593f24d2e6c33cddaea1665db61350");
        assertThat(secret.computeRequestDigest("invoice-7", plaintext, Set.of(300, 2), 1)
                        .encoded()
                        .toHex())
                .isEqualTo("b20bc27792ffa420e4dc691c2133c8bf39593f243d5ed8b3c4bdd67ec2e4f0e7");
    }

    @Test
    void secretIsConfiguredOrDerivedFromTheSeed() throws GeneralSecurityException {
        byte[] seed = new byte[32];
        Credentials seeded = Credentials.create(CallerRole.GATEWAY, 0, seed);
        Credentials external = Credentials.create(CallerRole.GATEWAY, 0, seeded.getKey());
        // The first output block of RFC 5869.
        Bytes expandInput = new ByteWriter()
                .writeFixedBytes(Bytes.wrap("nauset.request-secret\0".getBytes(StandardCharsets.US_ASCII)))
                .writeDigest(seeded.getClientId())
                .writeUnsignedByte(1)
                .toBytes();
        byte[] expected = computeHmac(computeHmac(CLUSTER_ID.toBytes().toByteArray(), seed), expandInput.toByteArray());

        assertThat(seeded.withRequestSecret(SECRET).deriveRequestSecret(CLUSTER_ID))
                .isEqualTo(SECRET);
        assertThat(seeded.deriveRequestSecret(CLUSTER_ID)).isEqualTo(expected);
        assertThatThrownBy(() -> external.deriveRequestSecret(CLUSTER_ID)).hasMessageContaining("withRequestSecret");
    }

    private static byte[] computeHmac(byte[] key, byte[] input) throws GeneralSecurityException {
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(key, "HmacSHA256"));
        return mac.doFinal(input);
    }
}
