package org.nauset.protocol.genesis;

import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/** One member and its validator. Addresses are "host:port" and local configuration can override them. */
public record GenesisMember(
        String name,
        String peerAddress,
        String clientAddress,
        Bytes validatorPublicKey,
        Bytes memberPublicKey,
        Bytes beaconSharePublicKey,
        Bytes checkpointSharePublicKey) {

    Member createMember(int memberIndex) {
        return new Member(memberIndex, name, peerAddress, clientAddress, validatorPublicKey, memberPublicKey, false);
    }

    void write(ByteWriter writer) {
        writer.writeString(name)
                .writeString(peerAddress)
                .writeString(clientAddress)
                .writeBytes(validatorPublicKey)
                .writeBytes(memberPublicKey)
                .writeBytes(beaconSharePublicKey)
                .writeBytes(checkpointSharePublicKey);
    }
}
