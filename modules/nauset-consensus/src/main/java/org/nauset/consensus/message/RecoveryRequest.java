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
 */
public record RecoveryRequest(long nonce, @Nullable SigningClaim claim, int extensionMillis) implements PeerMessage {
    public RecoveryRequest(long nonce) {
        this(nonce, null, 0);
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
        return claim == null && extensionMillis == 0 ? Type.RECOVERY_REQUEST : Type.CLAIM_REQUEST;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(nonce);
        if (getType() == Type.CLAIM_REQUEST) {
            writer.writeOptional(claim, SigningClaim::write).writeUnsignedShort(extensionMillis);
        }
    }
}
