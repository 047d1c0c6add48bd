package org.nauset.simulator.network;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.message.MessageVerifier;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;

/** An encoded message in transit. Its recipients in one epoch share one verification result. */
final class Frame {
    final Bytes encoded;
    final boolean isBulk;
    private @Nullable VerifiedMessage verified;
    private int verifiedEpoch;

    Frame(PeerMessage message, Bytes encoded) {
        this.encoded = Bytes.wrap(encoded.toByteArray());
        isBulk = message.getType().isBulk();
    }

    /** @throws MalformedException if the frame is invalid */
    VerifiedMessage verifyOnce(ClusterContext cluster) {
        if (verified == null || verifiedEpoch != cluster.getEpoch().getNumber()) {
            MalformedException.checkRange("frameBytes", encoded.getLength(), 1, PeerMessage.MAX_FRAME_BYTES);
            verified = new MessageVerifier(cluster).verifyFrame(encoded);
            verifiedEpoch = cluster.getEpoch().getNumber();
        }
        return verified;
    }
}
