package org.nauset.protocol.crypto;

/** Ed25519 and BLS12-381. Each native library is loaded on first use. */
public class NativeKeyDecoder implements KeyDecoder {
    @Override
    public VerifyingKey decodeEd25519Key(byte[] publicKey) {
        return Ed25519Keys.decodeVerifyingKey(publicKey);
    }

    @Override
    public boolean isAdmissibleEd25519Key(byte[] publicKey) {
        return Ed25519Keys.isAdmissibleKey(publicKey);
    }

    @Override
    public VerifyingKey decodeBlsKey(byte[] publicKey) {
        return BlsKeys.decodeVerifyingKey(publicKey);
    }

    @Override
    public VerifyingKey decodeShareKey(byte[] publicKey) {
        return BlsKeys.isKeyAtInfinity(publicKey) ? (message, signature) -> false : decodeBlsKey(publicKey);
    }
}
