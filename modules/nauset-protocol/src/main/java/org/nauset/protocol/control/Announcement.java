package org.nauset.protocol.control;

import org.nauset.protocol.crypto.KeyDecoder;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Domain;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.genesis.Member;

/** The keys and addresses that a new or existing member asks to have. Both keys sign, so nobody claims another's key. */
public record Announcement(Member member, Bytes validatorSignature, Bytes memberSignature) {
    /** @param context the cluster's, with epoch 0 */
    public static Announcement sign(
            SigningContext context, Member member, SigningKey validatorKey, SigningKey memberKey) {
        byte[] message = createMessage(context, member);
        return new Announcement(member, Bytes.wrap(validatorKey.sign(message)), Bytes.wrap(memberKey.sign(message)));
    }

    /** @throws MalformedException unless both keys have prime order and have signed for this cluster */
    public void verifyAnnouncement(SigningContext context, KeyDecoder decoder) {
        verifySignature(context, decoder, member.validatorPublicKey(), validatorSignature);
        verifySignature(context, decoder, member.memberPublicKey(), memberSignature);
    }

    private void verifySignature(SigningContext context, KeyDecoder decoder, Bytes publicKey, Bytes signature) {
        byte[] key = publicKey.toByteArray();
        if (!decoder.isAdmissibleEd25519Key(key)
                || !decoder.decodeEd25519Key(key).verify(createMessage(context, member), signature.toByteArray())) {
            throw new MalformedException("the announcement of member_index=%s was altered or is not for cluster_id=%s"
                    .formatted(member.memberIndex(), context.clusterId()));
        }
    }

    private static byte[] createMessage(SigningContext context, Member member) {
        ByteWriter writer = new ByteWriter();
        member.write(writer);
        return context.createMessage(Domain.ANNOUNCEMENT, writer.toBytes());
    }
}
