package org.nauset.gateway.internal.migration;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.store.StoredValues;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;

/**
 * A key to which an old journal gave a sequence number, and whose receipt it lacks.
 *
 * @param openTagOffset how far the key's tag is below sequence; 0 if the journal had its receipt, or without a tag
 * @param isCancelledWithoutTag whether the journal may have signed an untagged cancellation of it
 * @param isDuplicate whether another row has the key too, so that its submission confirms only one of them
 */
record KeyBinding(
        String key,
        long sequence,
        Digest payloadDigest,
        @Nullable Instant deadline,
        int openTagOffset,
        boolean isCancelledWithoutTag,
        boolean isDuplicate) {
    static KeyBinding read(ByteReader reader) {
        return new KeyBinding(
                StoredValues.readIdempotencyKey(reader),
                reader.readLong(),
                reader.readDigest(),
                StoredValues.decodeDeadline(reader.readLong()),
                reader.readInt(),
                reader.readBoolean(),
                reader.readBoolean());
    }

    ByteWriter write(ByteWriter writer) {
        return writer.writeString(key)
                .writeLong(sequence)
                .writeDigest(payloadDigest)
                .writeLong(StoredValues.encodeDeadline(deadline))
                .writeInt(openTagOffset)
                .writeBoolean(isCancelledWithoutTag)
                .writeBoolean(isDuplicate);
    }

    KeyBinding markDuplicate() {
        return new KeyBinding(key, sequence, payloadDigest, deadline, openTagOffset, isCancelledWithoutTag, true);
    }

    /**
     * Whether the entry that has taken the binding's number is its key's.
     *
     * @param tagDigests those of the tags that the journal lacked, and that named this number before the entry
     */
    boolean matchesReceipt(Receipt receipt, List<Digest> tagDigests, Digest gatewayId) {
        return matchesKey(key, receipt, tagDigests, gatewayId);
    }

    /** Whether a tag shows that the entry would match if one bit of the key were flipped. */
    boolean matchesSimilarKey(Receipt receipt, List<Digest> tagDigests, Digest gatewayId) {
        return UnconfirmedKeys.listSimilarKeys(key).stream()
                .anyMatch(similarKey -> matchesKey(similarKey, receipt, tagDigests, gatewayId));
    }

    private boolean matchesKey(String candidateKey, Receipt receipt, List<Digest> tagDigests, Digest gatewayId) {
        // No instance signed a key's entry before its tag was final.
        return matchesEntry(candidateKey, receipt, gatewayId)
                && ((openTagOffset == 0 && tagDigests.isEmpty())
                        || tagDigests.stream().anyMatch(digest -> Tags.namesKey(digest, gatewayId, candidateKey)));
    }

    private boolean matchesEntry(String candidateKey, Receipt receipt, Digest gatewayId) {
        EntryLeaf leaf = receipt.leaf();
        if (leaf.isExpiry()) {
            return deadline != null && receipt.checkpoint().header().timestampMillis() > deadline.toEpochMilli();
        }
        if (leaf.kind() == EntryKind.INSTRUCTION) {
            return leaf.payloadDigest().equals(payloadDigest);
        }
        // The tag counts also if the journal has lost the request.
        return Tags.isUntaggedCancellation(leaf)
                ? isCancelledWithoutTag
                : Tags.findKind(leaf) == Tags.Kind.CANCELLATION
                        && Tags.namesKey(leaf.payloadDigest(), gatewayId, candidateKey);
    }
}
