package org.nauset.protocol.sealing;

import java.security.MessageDigest;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.HpkeKeys;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;

/**
 * The start of a sealed payload: one HPKE encryption of a seed per party. The seed also determines each slot's ephemeral key,
 * so whoever knows it can recompute all slots. If they are equal, every party decrypts that seed, and derives one content key.
 */
record KeyBlock(SealingContext context, Bytes slots) {
    static final int SEED_BYTES = 32;
    static final int SLOT_BYTES = HpkeKeys.PUBLIC_KEY_SIZE_BYTES + SEED_BYTES + ContentKey.TAG_BYTES;

    private static final byte[] NO_ASSOCIATED_DATA = new byte[0];

    /** Returns null if a key has small order, which the ledger prevents. */
    static @Nullable KeyBlock create(SealingContext context, List<Bytes> partyKeys, byte[] seed) {
        ByteWriter slots = new ByteWriter(partyKeys.size() * SLOT_BYTES);
        for (int slotIndex = 0; slotIndex < partyKeys.size(); slotIndex++) {
            Bytes info = new ByteWriter()
                    .writeFixedBytes(Domain.EPHEMERAL.getTag())
                    .writeUnsignedByte(slotIndex)
                    .toBytes();
            Optional<byte[]> slot = HpkeKeys.encryptWithEphemeralSeed(
                    partyKeys.get(slotIndex).toByteArray(),
                    encodeContext(context),
                    NO_ASSOCIATED_DATA,
                    seed,
                    deriveBytes(context, seed, info, HpkeKeys.SEED_SIZE_BYTES));
            if (slot.isEmpty()) {
                return null;
            }
            slots.writeFixedBytes(Bytes.wrap(slot.get()));
        }
        return new KeyBlock(context, slots.toBytes());
    }

    /** Returns null if payload is too short for a key block, a nonce and a tag. */
    static @Nullable KeyBlock read(SealingContext context, Bytes payload) {
        int partyCount = context.partyIndexes().size();
        return payload.getLength() < computeOverheadBytes(partyCount)
                ? null
                : new KeyBlock(context, payload.slice(0, partyCount * SLOT_BYTES));
    }

    static int computeOverheadBytes(int partyCount) {
        return partyCount * SLOT_BYTES + ContentKey.NONCE_BYTES + ContentKey.TAG_BYTES;
    }

    /** Covers everything on which the verdict of {@link #matchesSeed} depends. */
    Digest computeId() {
        return Digest.compute(
                Domain.KEY_BLOCK,
                new ByteWriter(Digest.SIZE_BYTES + slots.getLength())
                        .writeDigest(context.digest())
                        .writeFixedBytes(slots)
                        .toBytes());
    }

    /** The nonce, ciphertext and tag of a payload that starts with this key block. */
    Bytes getContent(Bytes payload) {
        return payload.slice(slots.getLength(), payload.getLength() - slots.getLength());
    }

    /** The result is a claim of the sender until {@link #matchesSeed} confirms it. */
    Optional<byte[]> decryptSlot(int slotIndex, byte[] privateKey) {
        return HpkeKeys.decryptMessage(
                privateKey,
                encodeContext(context),
                slots.slice(slotIndex * SLOT_BYTES, SLOT_BYTES).toByteArray());
    }

    /** The re-encryption check. */
    boolean matchesSeed(List<Bytes> partyKeys, byte[] seed) {
        KeyBlock expected = create(context, partyKeys, seed);
        return expected != null && MessageDigest.isEqual(expected.slots.toByteArray(), slots.toByteArray());
    }

    ContentKey deriveContentKey(byte[] seed) {
        return new ContentKey(deriveBytes(context, seed, Domain.CONTENT.getTag(), ContentKey.SIZE_BYTES));
    }

    private static byte[] deriveBytes(SealingContext context, byte[] seed, Bytes info, int sizeBytes) {
        return HpkeKeys.deriveBytes(seed, encodeContext(context), info.toByteArray(), sizeBytes);
    }

    private static byte[] encodeContext(SealingContext context) {
        return context.digest().toBytes().toByteArray();
    }
}
