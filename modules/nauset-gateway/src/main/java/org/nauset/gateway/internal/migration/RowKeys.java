package org.nauset.gateway.internal.migration;

import java.nio.charset.StandardCharsets;
import org.nauset.gateway.internal.store.StoredRow;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/** The keys of the migration's rows. They are hashes, so they can share a table with key digests. A stored format. */
final class RowKeys {
    private RowKeys() {}

    /** The {@link KeyBinding} with this number. */
    static Bytes computeBindingKey(long sequence) {
        return hashText("binding " + sequence);
    }

    /** The final tag that names the key of this number. */
    static Bytes computeOpenTagKey(long sequence, Tags.Kind kind) {
        return hashText("open-tag " + sequence + " " + kind.keyOffset);
    }

    /** The outcome of a binding. */
    static Bytes computeBoundOutcomeKey(String idempotencyKey) {
        return hashText("key " + idempotencyKey);
    }

    /** The newest orphan whose key has a tag with this payload digest. */
    static Bytes computeTaggedOrphanKey(Digest tagDigest) {
        return hashText("tag " + tagDigest.toHex());
    }

    /** The newest instruction without a tag that has this payload. */
    static Bytes computeUntaggedOrphanKey(Digest payloadDigest) {
        return hashText("payload " + payloadDigest.toHex());
    }

    /** The unconfirmed keys with this payload that match pattern, in which every second character is masked. */
    static Bytes computeUnconfirmedKeysKey(Digest payloadDigest, String pattern) {
        return hashText("unconfirmed " + payloadDigest.toHex() + " " + pattern);
    }

    private static Bytes hashText(String text) {
        return Digest.computeSha256(Bytes.EMPTY, Bytes.wrap(text.getBytes(StandardCharsets.UTF_8)))
                .toBytes()
                .slice(0, StoredRow.KEY_BYTES);
    }
}
