package org.nauset.gateway.internal.migration;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;

/**
 * What release 0.3.0 recorded in the order, so that an instance with a stale journal knew whose an entry was. A tag is the
 * payload of a cancellation. These rules are a stored format, because they interpret the entries of earlier releases.
 */
final class Tags {
    /** A receipt shows only the digest of a tag, so each tag is chosen such that its digest gives its kind's code. */
    enum Kind {
        /** Names the key of the next sequence number. */
        KEY(0, 1),
        /** Names the key that it cancels. */
        CANCELLATION(1, 0),
        /** Starts a fence, or is random and ends the fence of one session. */
        SESSION(2, 0),
        /** In a run of keys, all tags precede all instructions, so that it leaves one gap and fills whole envelopes. */
        KEY_IN_RUN_OF_4(3, 4),
        KEY_IN_RUN_OF_16(4, 16),
        KEY_IN_RUN_OF_64(5, 64),
        KEY_IN_RUN_OF_256(6, 256);

        /** The tag names the key of the sequence number this far above its own; 0 if it names none. */
        final int keyOffset;

        private final int code;

        Kind(int code, int keyOffset) {
            this.code = code;
            this.keyOffset = keyOffset;
        }
    }

    /** By descending offset. */
    static final List<Kind> KEY_KINDS = List.of(
            Kind.KEY_IN_RUN_OF_256, Kind.KEY_IN_RUN_OF_64, Kind.KEY_IN_RUN_OF_16, Kind.KEY_IN_RUN_OF_4, Kind.KEY);

    private static final Digest EMPTY_DIGEST = EntryLeaf.computePayloadDigest(Bytes.EMPTY);
    private static final int KIND_COUNT = 7;
    private static final int UUID_LENGTH = 36;

    private Tags() {}

    static Bytes createTag(Kind kind, Digest gatewayId, String subject) {
        for (int counter = 0; ; counter++) {
            String text = "nauset.gateway-tag " + kind.code + " " + counter + " " + subject;
            Bytes tag = Digest.computeSha256(gatewayId.toBytes(), Bytes.wrap(text.getBytes(StandardCharsets.US_ASCII)))
                    .toBytes();
            if (hasKind(EntryLeaf.computePayloadDigest(tag), kind)) {
                return tag;
            }
        }
    }

    /** What the tag's receipt shows. */
    static Digest computeTagDigest(Kind kind, Digest gatewayId, String subject) {
        return EntryLeaf.computePayloadDigest(createTag(kind, gatewayId, subject));
    }

    /** Whether tagDigest is that of one of key's tags. */
    static boolean namesKey(Digest tagDigest, Digest gatewayId, String key) {
        return Arrays.stream(Kind.values())
                .anyMatch(kind -> hasKind(tagDigest, kind) && tagDigest.equals(computeTagDigest(kind, gatewayId, key)));
    }

    /** Returns null unless the entry is a cancellation with a tag. */
    static @Nullable Kind findKind(EntryLeaf leaf) {
        if (leaf.kind() == EntryKind.CANCELLATION && !leaf.isExpiry() && !isUntaggedCancellation(leaf)) {
            for (Kind kind : Kind.values()) {
                if (hasKind(leaf.payloadDigest(), kind)) {
                    return kind;
                }
            }
        }
        return null;
    }

    static boolean isUntaggedCancellation(EntryLeaf leaf) {
        return leaf.kind() == EntryKind.CANCELLATION && leaf.payloadDigest().equals(EMPTY_DIGEST);
    }

    /**
     * Whether key is the payload's reference: its first UUID or, without one, the first of its longest words. A payload has at
     * most one reference, so an instruction without a tag counts as that key's.
     */
    static boolean isReference(String key, Bytes payload) {
        String text =
                new String(payload.getArray(), payload.getOffset(), payload.getLength(), StandardCharsets.ISO_8859_1);
        int referenceStart = 0;
        int referenceLength = 0;
        for (int start = 0, end = 0; start < text.length(); start = ++end) {
            while (end < text.length() && isWordCharacter(text.charAt(end))) {
                end++;
            }
            boolean isUuid = end - start == UUID_LENGTH && hasUuidHyphens(text, start);
            if (isUuid || end - start > referenceLength) {
                referenceStart = start;
                referenceLength = end - start;
            }
            if (isUuid) {
                break;
            }
        }
        return referenceLength == key.length() && text.startsWith(key, referenceStart);
    }

    private static boolean hasKind(Digest payloadDigest, Kind kind) {
        return Math.floorMod(payloadDigest.word0(), KIND_COUNT) == kind.code;
    }

    private static boolean isWordCharacter(char character) {
        return character < 128 && (Character.isLetterOrDigit(character) || character == '-' || character == '_');
    }

    private static boolean hasUuidHyphens(String text, int start) {
        return text.charAt(start + 8) == '-'
                && text.charAt(start + 13) == '-'
                && text.charAt(start + 18) == '-'
                && text.charAt(start + 23) == '-';
    }
}
