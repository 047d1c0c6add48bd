package org.nauset.protocol.sealing;

import java.util.List;
import java.util.Locale;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;

/**
 * Lets anyone open one sealed entry with the parties' result, because it repeats their whole check. A content key alone would
 * prove nothing: AES-GCM does not commit to its key. The seed opens another entry only if the sender has shared the key block.
 *
 * @param receipt the caller verifies its path and checkpoint
 * @param directory it includes the version that the receipt's header certifies
 */
public record Disclosure(Receipt receipt, Bytes payload, KeyDirectory directory, Bytes seed) {
    /** @throws MalformedException if the entry is not sealed, its key block is invalid, or keyring cannot open it */
    public static Disclosure create(
            Digest clusterId, Receipt receipt, Bytes payload, KeyDirectory directory, Keyring keyring) {
        KeyDirectory certifiedDirectory = selectCertifiedPrefix(receipt, directory);
        PayloadOpener.SeedResult result = PayloadOpener.recoverSeed(
                readKeyBlock(clusterId, receipt.leaf(), payload), certifiedDirectory, keyring);
        byte[] seed = result.seed();
        if (seed == null) {
            throw new MalformedException("the entry at position=%s has status=%s, so %s"
                    .formatted(
                            receipt.leaf().position(),
                            result.status().name().toLowerCase(Locale.ROOT),
                            result.status() == PayloadStatus.INVALID
                                    ? "no seed opens it"
                                    : "only a party with its private key can disclose it"));
        }
        return new Disclosure(receipt, payload, certifiedDirectory, Bytes.wrap(seed));
    }

    /**
     * The result is INVALID if the key block is correct but the ciphertext is not, as it is for every party.
     *
     * @throws MalformedException if the payload, directory or seed does not belong to the receipt
     */
    public OpenedPayload openPayload(Digest clusterId) {
        KeyBlock keyBlock = verifyKeyBlock(clusterId);
        return keyBlock.deriveContentKey(seed.toByteArray()).decryptContent(keyBlock.getContent(payload));
    }

    /** Durably lets keyring open all entries with this key block. Safe to repeat. Fails like {@link #openPayload}. */
    public void importSeed(Digest clusterId, Keyring keyring) {
        keyring.addSeed(verifyKeyBlock(clusterId).computeId(), seed.toByteArray());
    }

    private KeyBlock verifyKeyBlock(Digest clusterId) {
        KeyBlock keyBlock = readKeyBlock(clusterId, receipt.leaf(), payload);
        MalformedException.checkRange("seedBytes", seed.getLength(), KeyBlock.SEED_BYTES, KeyBlock.SEED_BYTES);
        List<Bytes> partyKeys = keyBlock.context().findPartyKeys(selectCertifiedPrefix(receipt, directory));
        if (partyKeys == null || !keyBlock.matchesSeed(partyKeys, seed.toByteArray())) {
            throw new MalformedException("the seed does not give the payload's key block");
        }
        return keyBlock;
    }

    private static KeyDirectory selectCertifiedPrefix(Receipt receipt, KeyDirectory directory) {
        int certifiedVersion =
                directory.findVersion(receipt.checkpoint().header().directoryDigest());
        if (certifiedVersion < Math.max(0, receipt.leaf().attributes().getDirectoryVersion())) {
            throw new MalformedException("the directory does not have the digest in the receipt's checkpoint");
        }
        return KeyDirectory.EMPTY.withPublications(directory.getPublications().subList(0, certifiedVersion));
    }

    private static KeyBlock readKeyBlock(Digest clusterId, EntryLeaf leaf, Bytes payload) {
        if (!leaf.attributes().isSealed()) {
            throw new MalformedException("the entry at position=" + leaf.position() + " is not sealed");
        }
        if (!EntryLeaf.computePayloadDigest(payload).equals(leaf.payloadDigest())) {
            throw new MalformedException("the payload does not have the receipt's payload digest");
        }
        KeyBlock keyBlock = KeyBlock.read(
                SealingContext.create(clusterId, leaf.clientId(), leaf.memberIndex(), leaf.attributes()), payload);
        if (keyBlock == null) {
            throw new MalformedException("the entry at position=" + leaf.position()
                    + " has status=invalid, because its payload is truncated");
        }
        return keyBlock;
    }
}
