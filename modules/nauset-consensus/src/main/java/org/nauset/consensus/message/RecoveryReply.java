package org.nauset.consensus.message;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.unit.SignedHeader;

/**
 * The sender's own newest unit, and the newest that it holds from the requester.
 *
 * @param claim the highest that it holds from the requester's keys
 * @param finalClaim likewise
 */
public record RecoveryReply(
        long nonce,
        @Nullable SignedHeader senderHeader,
        @Nullable SignedHeader requesterHeader,
        @Nullable SigningClaim claim,
        @Nullable SigningClaim finalClaim)
        implements PeerMessage {
    public RecoveryReply(long nonce, @Nullable SignedHeader senderHeader, @Nullable SignedHeader requesterHeader) {
        this(nonce, senderHeader, requesterHeader, null, null);
    }

    static RecoveryReply readWithClaim(ByteReader reader) {
        RecoveryReply reply = read(reader);
        return new RecoveryReply(
                reply.nonce, reply.senderHeader, reply.requesterHeader, SigningClaim.read(reader), null);
    }

    static RecoveryReply readWithFinalClaim(ByteReader reader) {
        RecoveryReply reply = read(reader);
        return new RecoveryReply(
                reply.nonce,
                reply.senderHeader,
                reply.requesterHeader,
                reader.readOptional(SigningClaim::read),
                SigningClaim.readFinal(reader));
    }

    static RecoveryReply read(ByteReader reader) {
        return new RecoveryReply(
                reader.readLong(), reader.readOptional(SignedHeader::read), reader.readOptional(SignedHeader::read));
    }

    @Override
    public Type getType() {
        if (finalClaim != null) {
            return Type.FINAL_CLAIM_REPLY;
        }
        return claim == null ? Type.RECOVERY_REPLY : Type.CLAIM_REPLY;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(nonce);
        writer.writeOptional(senderHeader, SignedHeader::write);
        writer.writeOptional(requesterHeader, SignedHeader::write);
        if (finalClaim != null) {
            finalClaim.write(writer.writeOptional(claim, SigningClaim::write));
        } else if (claim != null) {
            claim.write(writer);
        }
    }
}
