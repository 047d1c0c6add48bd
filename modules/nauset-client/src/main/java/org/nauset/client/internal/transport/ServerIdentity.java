package org.nauset.client.internal.transport;

import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Member;

/**
 * A validator or an observer, as a client connects to it.
 *
 * @param index a member index, or {@link Member#OBSERVER_INDEX}
 * @param address any text that a member has announced
 * @param publicKey endorses the server's certificate, and is covered by the tokens for it
 */
public record ServerIdentity(int index, String address, Bytes publicKey) {
    public static ServerIdentity fromMember(Member member) {
        return new ServerIdentity(member.memberIndex(), member.clientAddress(), member.validatorPublicKey());
    }
}
