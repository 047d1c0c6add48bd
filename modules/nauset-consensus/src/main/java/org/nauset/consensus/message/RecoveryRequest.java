package org.nauset.consensus.message;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.MalformedException;

/**
 * Asks for a {@link RecoveryReply} after a start.
 *
 * @param claim the sender's, if it is recovering
 * @param extensionMillis how much longer than usual the sender will rely on the reply; 0 to 65,535
 * @param finalClaim the sender's, in the last pass of a recovery
 * @param process the sender, if it would sign upon the replies without a claim
 */
public record RecoveryRequest(
        long nonce,
        @Nullable SigningClaim claim,
        int extensionMillis,
        @Nullable SigningClaim finalClaim,
        @Nullable SigningProcess process)
        implements PeerMessage {
    /**
     * @param id random, and new at each start
     * @param previousId that of the last process on the same data directory, or 0
     */
    public record SigningProcess(long id, long previousId) {
        static SigningProcess read(ByteReader reader) {
            return new SigningProcess(reader.readLong(), reader.readLong());
        }

        void write(ByteWriter writer) {
            writer.writeLong(id).writeLong(previousId);
        }
    }

    public RecoveryRequest(long nonce) {
        this(nonce, null, 0);
    }

    public RecoveryRequest(long nonce, @Nullable SigningClaim claim, int extensionMillis) {
        this(nonce, claim, extensionMillis, null, null);
    }

    static RecoveryRequest readPermissionRequest(ByteReader reader) {
        return new RecoveryRequest(
                reader.readLong(),
                reader.readOptional(SigningClaim::read),
                reader.readUnsignedShort(),
                reader.readOptional(SigningClaim::readFinal),
                reader.readOptional(SigningProcess::read));
    }

    static RecoveryRequest readWithClaim(ByteReader reader) {
        RecoveryRequest request = new RecoveryRequest(
                reader.readLong(), reader.readOptional(SigningClaim::read), reader.readUnsignedShort());
        if (request.getType() != Type.CLAIM_REQUEST) {
            throw new MalformedException("type=CLAIM_REQUEST has neither a claim nor an extension");
        }
        return request;
    }

    static RecoveryRequest read(ByteReader reader) {
        return new RecoveryRequest(reader.readLong());
    }

    @Override
    public Type getType() {
        if (finalClaim != null || process != null) {
            return Type.PERMISSION_REQUEST;
        }
        return claim == null && extensionMillis == 0 ? Type.RECOVERY_REQUEST : Type.CLAIM_REQUEST;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(nonce);
        if (getType() != Type.RECOVERY_REQUEST) {
            writer.writeOptional(claim, SigningClaim::write).writeUnsignedShort(extensionMillis);
        }
        if (getType() == Type.PERMISSION_REQUEST) {
            writer.writeOptional(finalClaim, SigningClaim::write).writeOptional(process, SigningProcess::write);
        }
    }
}
