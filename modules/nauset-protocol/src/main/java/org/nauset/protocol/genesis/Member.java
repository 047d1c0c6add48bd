package org.nauset.protocol.genesis;

import java.util.List;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;

/**
 * One member and its validator in one epoch.
 *
 * @param memberIndex names the member in every epoch, and is never reused
 * @param isAbsent true if the validator has no shares in this epoch, so that it counts among the faulty ones
 */
public record Member(
        int memberIndex,
        String name,
        String peerAddress,
        String clientAddress,
        Bytes validatorPublicKey,
        Bytes memberPublicKey,
        boolean isAbsent) {
    /** Limit of the members that a cluster can ever have had. */
    public static final int MAX_MEMBER_COUNT = 4096;

    /** Stands for an observer wherever a validator index is expected. No committee ever assigns it. */
    public static final int OBSERVER_INDEX = MAX_MEMBER_COUNT;

    private static final int MAX_TEXT_BYTES = 1024;

    public Member {
        MalformedException.checkRange("member_index", memberIndex, 0, MAX_MEMBER_COUNT - 1);
    }

    public static Member read(ByteReader reader) {
        return new Member(
                reader.readUnsignedShort(),
                reader.readString("name", MAX_TEXT_BYTES),
                reader.readString("peerAddress", MAX_TEXT_BYTES),
                reader.readString("clientAddress", MAX_TEXT_BYTES),
                reader.copyFixedBytes(Ed25519Keys.PUBLIC_KEY_SIZE_BYTES),
                reader.copyFixedBytes(Ed25519Keys.PUBLIC_KEY_SIZE_BYTES),
                reader.readBoolean());
    }

    public void write(ByteWriter writer) {
        writer.writeUnsignedShort(memberIndex)
                .writeString(name)
                .writeString(peerAddress)
                .writeString(clientAddress)
                .writeFixedBytes(validatorPublicKey)
                .writeFixedBytes(memberPublicKey)
                .writeBoolean(isAbsent);
    }

    public Member withAbsence(boolean newIsAbsent) {
        return new Member(
                memberIndex, name, peerAddress, clientAddress, validatorPublicKey, memberPublicKey, newIsAbsent);
    }

    public Member withKeys(Bytes newValidatorPublicKey, Bytes newMemberPublicKey) {
        return new Member(
                memberIndex, name, peerAddress, clientAddress, newValidatorPublicKey, newMemberPublicKey, isAbsent);
    }

    public List<Bytes> listPublicKeys() {
        return List.of(validatorPublicKey, memberPublicKey);
    }

    /** Decodes the member key at each call. */
    public boolean verifyMemberSignature(byte[] message, Bytes signature) {
        return Ed25519Keys.decodeVerifyingKey(memberPublicKey.toByteArray()).verify(message, signature.toByteArray());
    }
}
