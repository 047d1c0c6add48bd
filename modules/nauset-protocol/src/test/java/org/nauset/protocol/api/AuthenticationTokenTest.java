package org.nauset.protocol.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;

class AuthenticationTokenTest {
    private final SigningContext context = new SigningContext(Digest.ZERO, 0);
    private final SigningKey key = Ed25519Keys.createSigningKey(new byte[32]);
    private final VerifyingKey publicKey = Ed25519Keys.decodeVerifyingKey(key.getPublicKey());
    private final Caller caller = new Caller(CallerRole.GATEWAY, 1, Bytes.wrap(key.getPublicKey()));
    private final byte[] encoded = AuthenticationToken.sign(context, caller, key, new TokenAudience(3, Bytes.EMPTY))
            .encode();

    @Test
    void isValidForOneValidatorClusterAndRole() {
        AuthenticationToken token = AuthenticationToken.decode(encoded);
        assertThat(token.caller()).isEqualTo(caller);
        assertThat(token.verifySignature(context, new TokenAudience(3, Bytes.EMPTY), publicKey))
                .isTrue();
        assertThat(token.verifySignature(context, new TokenAudience(2, Bytes.EMPTY), publicKey))
                .isFalse();
        assertThat(token.verifySignature(
                        new SigningContext(new Digest(0, 0, 0, 1), 0), new TokenAudience(3, Bytes.EMPTY), publicKey))
                .isFalse();
        assertThat(token.verifySignature(context, new TokenAudience(3, caller.publicKey()), publicKey))
                .isFalse();
        encoded[0] = 1;
        assertThat(AuthenticationToken.decode(encoded)
                        .verifySignature(context, new TokenAudience(3, Bytes.EMPTY), publicKey))
                .isFalse();
    }

    @Test
    void rejectsAWrongLengthAndAnUnknownRole() {
        assertThatThrownBy(() -> AuthenticationToken.decode(Arrays.copyOf(encoded, 100)))
                .isInstanceOf(MalformedException.class);
        encoded[0] = 3;
        assertThatThrownBy(() -> AuthenticationToken.decode(encoded)).hasMessageContaining("role=3");
    }
}
