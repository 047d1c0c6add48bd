package org.nauset.consensus.message;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/**
 * Asks for a {@link RecoveryReply} after a start.
 *
 * @param claim the sender's, if it is recovering
 */
public record RecoveryRequest(long nonce, @Nullable SigningClaim claim) implements PeerMessage {
    public RecoveryRequest(long nonce) {
        this(nonce, null);
    }

    static RecoveryRequest readWithClaim(ByteReader reader) {
        return new RecoveryRequest(reader.readLong(), SigningClaim.read(reader));
    }

    static RecoveryRequest read(ByteReader reader) {
        return new RecoveryRequest(reader.readLong());
    }

    @Override
    public Type getType() {
        return claim == null ? Type.RECOVERY_REQUEST : Type.CLAIM_REQUEST;
    }

    @Override
    public void writeBody(ByteWriter writer) {
        writer.writeLong(nonce);
        if (claim != null) {
            claim.write(writer);
        }
    }
}
