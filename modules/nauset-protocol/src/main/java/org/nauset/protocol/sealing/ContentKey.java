package org.nauset.protocol.sealing;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.nauset.protocol.encoding.Bytes;

/** The AES-128-GCM key of all payloads with one key block. Thread-safe. */
final class ContentKey {
    static final int SIZE_BYTES = 16;
    static final int NONCE_BYTES = 12;
    static final int TAG_BYTES = 16;

    private static final String TRANSFORMATION = "AES/GCM/NoPadding";
    private static final ThreadLocal<Cipher> CIPHERS = ThreadLocal.withInitial(ContentKey::createCipher);

    private final SecretKeySpec key;

    ContentKey(byte[] key) {
        this.key = new SecretKeySpec(key, "AES");
    }

    /** Returns keyBlock, nonce, ciphertext and tag. The nonce must never encrypt another plaintext. */
    Bytes encryptPayload(Bytes keyBlock, Bytes nonce, Bytes plaintext) {
        int ciphertextOffset = keyBlock.getLength() + NONCE_BYTES;
        byte[] payload = new byte[ciphertextOffset + plaintext.getLength() + TAG_BYTES];
        keyBlock.toByteBuffer().get(payload, 0, keyBlock.getLength());
        nonce.toByteBuffer().get(payload, keyBlock.getLength(), NONCE_BYTES);
        try {
            initializeCipher(Cipher.ENCRYPT_MODE, nonce)
                    .doFinal(
                            plaintext.getArray(),
                            plaintext.getOffset(),
                            plaintext.getLength(),
                            payload,
                            ciphertextOffset);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("cannot encrypt with transformation=" + TRANSFORMATION, exception);
        }
        return Bytes.wrap(payload);
    }

    /** @param content what follows the key block: at least a nonce and a tag */
    OpenedPayload decryptContent(Bytes content) {
        try {
            byte[] plaintext = initializeCipher(Cipher.DECRYPT_MODE, content)
                    .doFinal(content.getArray(), content.getOffset() + NONCE_BYTES, content.getLength() - NONCE_BYTES);
            return new OpenedPayload(PayloadStatus.VALID, Bytes.wrap(plaintext));
        } catch (AEADBadTagException exception) {
            return OpenedPayload.INVALID;
        } catch (GeneralSecurityException exception) {
            // A local failure is no verdict: another party would read the payment.
            throw new IllegalStateException("cannot decrypt with transformation=" + TRANSFORMATION, exception);
        }
    }

    private Cipher initializeCipher(int mode, Bytes nonce) throws GeneralSecurityException {
        Cipher cipher = CIPHERS.get();
        cipher.init(
                mode,
                key,
                new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce.getArray(), nonce.getOffset(), NONCE_BYTES));
        return cipher;
    }

    private static Cipher createCipher() {
        try {
            return Cipher.getInstance(TRANSFORMATION);
        } catch (GeneralSecurityException exception) {
            throw new IllegalStateException("the JDK provides no transformation=" + TRANSFORMATION, exception);
        }
    }
}
