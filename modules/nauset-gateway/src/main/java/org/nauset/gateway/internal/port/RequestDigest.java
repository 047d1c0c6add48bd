package org.nauset.gateway.internal.port;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.CheckedSession;

/**
 * The attribute by which a receipt identifies its idempotency key: a secret ID, a key digest and a content digest. In a
 * {@link CheckedSession}, a read ordinal replaces the end of the content digest, so equality ignores those bytes.
 *
 * @see RequestSecret
 */
public record RequestDigest(Bytes encoded) {
    public static final int SECRET_ID_BYTES = 4;
    public static final int KEY_DIGEST_BYTES = 16;
    public static final int CONTENT_DIGEST_BYTES = 12;
    public static final int SIZE_BYTES = SECRET_ID_BYTES + KEY_DIGEST_BYTES + CONTENT_DIGEST_BYTES;

    public RequestDigest {
        if (encoded.getLength() != SIZE_BYTES) {
            throw new IllegalArgumentException(
                    "the request digest has sizeBytes=" + encoded.getLength() + "; expected " + SIZE_BYTES);
        }
    }

    public Bytes getSecretId() {
        return encoded.slice(0, SECRET_ID_BYTES);
    }

    public Bytes getKeyDigest() {
        return encoded.slice(SECRET_ID_BYTES, KEY_DIGEST_BYTES);
    }

    public RequestDigest withReadOrdinal(long readOrdinal) {
        return new RequestDigest(CheckedSession.addReadOrdinal(encoded, readOrdinal));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof RequestDigest that && getIdentifyingBytes().equals(that.getIdentifyingBytes());
    }

    @Override
    public int hashCode() {
        return getIdentifyingBytes().hashCode();
    }

    private Bytes getIdentifyingBytes() {
        return encoded.slice(0, CheckedSession.READ_ORDINAL_OFFSET);
    }
}
