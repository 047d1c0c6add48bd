package org.nauset.lab.simulation.network;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.MessageVerifier;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;

/** An encoded message in transit. Its recipients share one verification result. */
final class Frame {
    final Bytes encoded;
    final boolean isBulk;
    private @Nullable VerifiedMessage verified;

    Frame(PeerMessage message, Bytes encoded) {
        this.encoded = Bytes.wrap(encoded.toByteArray());
        isBulk = message.getType().isBulk();
    }

    /** @throws MalformedException if the frame is invalid */
    VerifiedMessage verifyOnce(MessageVerifier verifier) {
        if (verified == null) {
            MalformedException.checkRange("frameBytes", encoded.getLength(), 1, PeerMessage.MAX_FRAME_BYTES);
            verified = verifier.verifyFrame(encoded);
        }
        return verified;
    }
}
