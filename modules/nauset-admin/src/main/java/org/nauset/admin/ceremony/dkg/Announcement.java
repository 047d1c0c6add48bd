package org.nauset.admin.ceremony.dkg;

import org.nauset.admin.MemberProfile;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.crypto.HpkeKeys;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.protocol.genesis.Genesis;

/**
 * A member's public keys and addresses.
 *
 * @param validatorKeyProof the validator key's signature of the member key, so that nobody claims another's key
 * @param encryptionKeys one key per dealer index, so that a complaint can disclose one without exposing other shares
 */
public record Announcement(
        String peerAddress,
        String clientAddress,
        Bytes memberPublicKey,
        Bytes validatorPublicKey,
        Bytes validatorKeyProof,
        Bytes encryptionKeys) {

    /** Announcements precede the roster, whose digest is the context of all later signatures. */
    private static final SigningContext CONTEXT = new SigningContext(Digest.ZERO, 0);

    private static final int ENCRYPTION_KEYS_SIZE_BYTES = Genesis.MAX_VALIDATOR_COUNT * HpkeKeys.PUBLIC_KEY_SIZE_BYTES;

    public static SignedDocument signAnnouncement(
            String name, NetworkAddress peerAddress, NetworkAddress clientAddress, MemberKeys keys) {
        ByteWriter encryptionKeys = new ByteWriter(ENCRYPTION_KEYS_SIZE_BYTES);
        for (int dealerIndex = 0; dealerIndex < Genesis.MAX_VALIDATOR_COUNT; dealerIndex++) {
            encryptionKeys.writeFixedBytes(Bytes.wrap(HpkeKeys.derivePublicKey(
                    keys.deriveDecryptionKey(dealerIndex).toByteArray())));
        }
        Bytes memberPublicKey = Bytes.wrap(keys.memberKey().getPublicKey());
        Announcement announcement = new Announcement(
                peerAddress.toString(),
                clientAddress.toString(),
                memberPublicKey,
                Bytes.wrap(keys.validatorKey().getPublicKey()),
                Bytes.wrap(keys.validatorKey().sign(CONTEXT.createMessage(Domain.CEREMONY, memberPublicKey))),
                encryptionKeys.toBytes());
        return SignedDocument.signDocument(CONTEXT, DocumentKind.ANNOUNCEMENT, name, announcement, keys.memberKey());
    }

    /** @throws IllegalArgumentException if {@code document} is malformed or not signed by the keys that it holds */
    public static Announcement verifyAnnouncement(SignedDocument document) {
        MemberProfile.checkName(document.member());
        Announcement announcement = document.parseContent(Announcement.class);
        MemberProfile.checkPort(NetworkAddress.parse(announcement.peerAddress));
        MemberProfile.checkPort(NetworkAddress.parse(announcement.clientAddress));
        byte[] validatorPublicKey = announcement.validatorPublicKey.toByteArray();
        if (!Ed25519Keys.isAdmissibleKey(announcement.memberPublicKey.toByteArray())
                || !Ed25519Keys.isAdmissibleKey(validatorPublicKey)) {
            throw new IllegalArgumentException("a public key is not an Ed25519 point of prime order");
        }
        document.checkSignature(CONTEXT, announcement.memberPublicKey);
        if (!Ed25519Keys.decodeVerifyingKey(validatorPublicKey)
                .verify(
                        CONTEXT.createMessage(Domain.CEREMONY, announcement.memberPublicKey),
                        announcement.validatorKeyProof.toByteArray())) {
            throw new IllegalArgumentException("validator_key_proof is invalid");
        }
        if (announcement.encryptionKeys.getLength() != ENCRYPTION_KEYS_SIZE_BYTES) {
            throw new IllegalArgumentException("encryption_keys has sizeBytes=%s; expected %s"
                    .formatted(announcement.encryptionKeys.getLength(), ENCRYPTION_KEYS_SIZE_BYTES));
        }
        return announcement;
    }

    Bytes getEncryptionKey(int dealerIndex) {
        return encryptionKeys.slice(dealerIndex * HpkeKeys.PUBLIC_KEY_SIZE_BYTES, HpkeKeys.PUBLIC_KEY_SIZE_BYTES);
    }
}
