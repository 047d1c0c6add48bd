package org.nauset.pkcs11;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.ConfigException;
import org.nauset.protocol.key.Hsm;
import org.nauset.protocol.key.KeyUri;

/** Reaches an HSM through its PKCS#11 library. A wrapped secret consists of its key's ID, a nonce and the ciphertext. */
public final class Pkcs11Hsm implements Hsm {
    /** The DER encoding of the object identifier 1.3.101.112. */
    private static final byte[] ED25519_PARAMETERS = HexFormat.of().parseHex("06032b6570");

    private static final byte OCTET_STRING_TAG = 4;
    private static final int AES_KEY_BYTES = 32;
    private static final int KEY_ID_BYTES = 16;
    private static final int NONCE_BYTES = 12;

    private final SecureRandom random = new SecureRandom();

    @Override
    public @Nullable SigningKey findSigningKey(KeyUri uri) {
        return runOperation(uri, session -> findSigningKey(session, uri)).orElse(null);
    }

    @Override
    public SigningKey generateSigningKey(KeyUri uri) {
        return runOperation(
                uri,
                session -> findSigningKey(session, uri).orElseGet(() -> {
                    session.generateEd25519Key(createPublicTemplate(uri), createPrivateTemplate(uri));
                    return findSigningKey(session, uri).orElseThrow();
                }));
    }

    @Override
    public SigningKey importSigningKey(KeyUri uri, byte[] seed) {
        byte[] publicKey = Ed25519Keys.derivePublicKey(seed);
        return runOperation(uri, session -> {
            if (session.findObjects(Template.selectPrivateKey(uri)).length == 0) {
                if (session.findObjects(Template.selectPublicKey(uri)).length == 0) {
                    byte[] point = ByteBuffer.allocate(2 + publicKey.length)
                            .put(OCTET_STRING_TAG)
                            .put((byte) publicKey.length)
                            .put(publicKey)
                            .array();
                    session.createObject(createPublicTemplate(uri).setBytes(Attribute.EC_POINT, point));
                }
                checkPublicKey(session, uri, publicKey);
                session.createObject(createPrivateTemplate(uri)
                        .setBytes(Attribute.EC_PARAMS, ED25519_PARAMETERS)
                        .setBytes(Attribute.VALUE, seed));
            }
            checkPublicKey(session, uri, publicKey);
            return new Pkcs11SigningKey(uri, publicKey);
        });
    }

    @Override
    public byte[] wrapSecret(KeyUri uri, byte[] associatedData, byte[] secret) {
        return runOperation(uri, session -> {
            long key = Arrays.stream(session.findObjects(Template.selectWrappingKey(uri)))
                    .findFirst()
                    .orElseGet(() -> session.generateAesKey(Template.selectWrappingKey(uri)
                            .protectKey()
                            .setBytes(Attribute.ID, drawBytes(KEY_ID_BYTES))
                            .setNumber(Attribute.VALUE_LEN, AES_KEY_BYTES)
                            .setFlag(Attribute.WRAP, false)
                            .setFlag(Attribute.ENCRYPT, true)
                            .setFlag(Attribute.DECRYPT, true)));
            byte[] nonce = drawBytes(NONCE_BYTES);
            byte[] ciphertext = session.encryptBytes(key, nonce, associatedData, secret);
            byte[] wrapped = ByteBuffer.allocate(KEY_ID_BYTES + NONCE_BYTES + ciphertext.length)
                    .put(Arrays.copyOf(session.readAttribute(key, Attribute.ID), KEY_ID_BYTES))
                    .put(nonce)
                    .put(ciphertext)
                    .array();
            // The caller erases the plaintext, and some HSMs replace the nonce with one of their own.
            if (!Arrays.equals(secret, unwrapSecret(session, uri.token(), associatedData, wrapped))) {
                throw new Pkcs11Exception("a wrapped secret does not unwrap to its plaintext");
            }
            return wrapped;
        });
    }

    @Override
    public byte[] unwrapSecret(KeyUri.Token token, byte[] associatedData, byte[] wrappedSecret) {
        if (wrappedSecret.length < KEY_ID_BYTES + NONCE_BYTES + Session.GCM_TAG_BYTES) {
            throw new ConfigException("the wrapped secret is truncated to sizeBytes=" + wrappedSecret.length);
        }
        return SessionPool.getPool(token)
                .runOperation(session -> unwrapSecret(session, token, associatedData, wrappedSecret));
    }

    @Override
    public void destroyWrappingKey(KeyUri uri) {
        runOperation(uri, session -> {
            long[] keys = session.findObjects(Template.selectWrappingKey(uri));
            Arrays.stream(keys).forEach(session::destroyObject);
            return keys.length;
        });
    }

    private static <T> T runOperation(KeyUri uri, Function<Session, T> operation) {
        return SessionPool.getPool(uri.token()).runOperation(operation);
    }

    private byte[] unwrapSecret(Session session, KeyUri.Token token, byte[] associatedData, byte[] wrapped) {
        KeyUri uri = new KeyUri(token, null, Bytes.wrap(Arrays.copyOf(wrapped, KEY_ID_BYTES)));
        long[] keys = session.findObjects(Template.selectWrappingKey(uri));
        if (keys.length == 0) {
            throw new ConfigException("the token lacks the wrapping key " + uri.formatName());
        }
        int ciphertextOffset = KEY_ID_BYTES + NONCE_BYTES;
        for (boolean isRepetition = false; ; isRepetition = true) {
            try {
                return session.decryptBytes(
                        keys[0],
                        Arrays.copyOfRange(wrapped, KEY_ID_BYTES, ciphertextOffset),
                        associatedData,
                        Arrays.copyOfRange(wrapped, ciphertextOffset, wrapped.length));
            } catch (Pkcs11Exception exception) {
                if (exception.getCode() != Pkcs11Exception.ENCRYPTED_DATA_INVALID
                        && exception.getCode() != Pkcs11Exception.GENERAL_ERROR) {
                    throw exception;
                }
                // SoftHSM reports a wrong tag as a general error, which is also the code of a failing HSM.
                checkWrappingKey(session, keys[0]);
                if (isRepetition) {
                    throw new ConfigException(
                            "the wrapped secret is damaged, or belongs to another file or validator: "
                                    + exception.getMessage(),
                            exception);
                }
            }
        }
    }

    /** Fails unless the HSM decrypts a ciphertext that it has just made. */
    private void checkWrappingKey(Session session, long key) {
        byte[] nonce = drawBytes(NONCE_BYTES);
        session.decryptBytes(key, nonce, nonce, session.encryptBytes(key, nonce, nonce, nonce));
    }

    private static Optional<SigningKey> findSigningKey(Session session, KeyUri uri) {
        long[] keys = session.findObjects(Template.selectPrivateKey(uri));
        if (keys.length > 1) {
            throw new ConfigException(
                    "keyCount=%s private keys match %s; expected 1".formatted(keys.length, uri.formatName()));
        }
        return keys.length == 0
                ? Optional.empty()
                : Optional.of(new Pkcs11SigningKey(uri, readPublicKey(session, uri)));
    }

    private static void checkPublicKey(Session session, KeyUri uri, byte[] expectedKey) {
        if (!Arrays.equals(readPublicKey(session, uri), expectedKey)) {
            throw new ConfigException(uri.formatName() + ": the token has another key with this name");
        }
    }

    /** Versions of the standard differ in whether the point is a DER octet string. */
    private static byte[] readPublicKey(Session session, KeyUri uri) {
        long[] keys = session.findObjects(Template.selectPublicKey(uri));
        if (keys.length != 1) {
            throw new ConfigException(
                    "keyCount=%s public keys match %s; expected 1".formatted(keys.length, uri.formatName()));
        }
        byte[] point = session.readAttribute(keys[0], Attribute.EC_POINT);
        byte[] publicKey = point.length == 2 + Ed25519Keys.PUBLIC_KEY_SIZE_BYTES
                ? Arrays.copyOfRange(point, 2, point.length)
                : point;
        if (!Ed25519Keys.isAdmissibleKey(publicKey)) {
            throw new ConfigException(uri.formatName() + " is no Ed25519 key");
        }
        return publicKey;
    }

    private static Template createPublicTemplate(KeyUri uri) {
        return Template.selectPublicKey(uri)
                .setFlag(Attribute.VERIFY, true)
                .setBytes(Attribute.EC_PARAMS, ED25519_PARAMETERS);
    }

    private static Template createPrivateTemplate(KeyUri uri) {
        return Template.selectPrivateKey(uri)
                .protectKey()
                .setFlag(Attribute.DECRYPT, false)
                .setFlag(Attribute.SIGN, true);
    }

    private byte[] drawBytes(int count) {
        byte[] bytes = new byte[count];
        random.nextBytes(bytes);
        return bytes;
    }
}
