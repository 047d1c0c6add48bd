package org.nauset.pkcs11;

import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.crypto.VerifyingKey;
import org.nauset.protocol.key.KeyUri;

/** An Ed25519 key in a token. It verifies each signature, because after a reconnection the name may belong to another key. */
final class Pkcs11SigningKey implements SigningKey {
    private final KeyUri uri;
    private final byte[] publicKey;
    private final VerifyingKey verifyingKey;

    Pkcs11SigningKey(KeyUri uri, byte[] publicKey) {
        this.uri = uri;
        this.publicKey = publicKey;
        verifyingKey = Ed25519Keys.decodeVerifyingKey(publicKey);
    }

    @Override
    public byte[] sign(byte[] message) {
        return SessionPool.getPool(uri.token()).runOperation(session -> {
            byte[] signature = session.signMessage(uri, message);
            if (!verifyingKey.verify(message, signature)) {
                throw new Pkcs11Exception("the signature of " + uri.formatName() + " does not match its public key");
            }
            return signature;
        });
    }

    @Override
    public byte[] getPublicKey() {
        return publicKey.clone();
    }

    @Override
    public boolean isRemote() {
        return true;
    }
}
