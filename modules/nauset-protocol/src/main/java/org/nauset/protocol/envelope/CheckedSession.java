package org.nauset.protocol.envelope;

import java.nio.charset.StandardCharsets;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/**
 * The fields of a session in which the ledger rejects a repeated key. They occupy bytes that are opaque to clients of protocol
 * version 4: the upper half of the nonce, and parts of the request digest.
 */
public final class CheckedSession {
    /** The payload of the cancellation that replaces a rejected instruction or cancellation. It has the size of a tag. */
    public static final Bytes STALE_TAG =
            Bytes.wrap("nauset: the signer was outdated.".getBytes(StandardCharsets.US_ASCII));
    /** The request digest's bytes from here on are the lower half of the read ordinal. */
    public static final int READ_ORDINAL_OFFSET = Attributes.SESSION_REQUEST_DIGEST_BYTES - Integer.BYTES;

    private static final int KEY_OFFSET = 4;
    /** ASCII "keys". */
    private static final long NONCE_PREFIX = 0x6B657973;

    private CheckedSession() {}

    public static long createNonce(long randomBits) {
        return (NONCE_PREFIX << Integer.SIZE) | (randomBits & 0xFFFFFFFFL);
    }

    /** It takes effect only if the session is opened in a protocol version with such sessions. */
    public static boolean isRequestedBy(SessionId sessionId) {
        return sessionId.nonce() >>> Integer.SIZE == NONCE_PREFIX;
    }

    /** @param readOrdinal the signer knows that no entry below it has decided the key */
    public static Bytes addReadOrdinal(Bytes requestDigest, long readOrdinal) {
        return new ByteWriter(requestDigest.getLength())
                .writeFixedBytes(requestDigest.slice(0, READ_ORDINAL_OFFSET))
                .writeInt((int) readOrdinal)
                .toBytes();
    }

    /** The number of entries from the read ordinal up to nextOrdinal. It is huge for a read ordinal above nextOrdinal. */
    public static long countUnreadEntries(Bytes requestDigest, long nextOrdinal) {
        int readOrdinal = new ByteReader(requestDigest.slice(READ_ORDINAL_OFFSET, Integer.BYTES)).readInt();
        return Integer.toUnsignedLong((int) nextOrdinal - readOrdinal);
    }

    /** The first 8 bytes of the key digest. */
    public static long readKeyPrefix(Bytes requestDigest) {
        return new ByteReader(requestDigest.slice(KEY_OFFSET, Long.BYTES)).readLong();
    }
}
