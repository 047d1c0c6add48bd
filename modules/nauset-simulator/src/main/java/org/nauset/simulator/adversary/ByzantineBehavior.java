package org.nauset.simulator.adversary;

import java.util.List;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.unit.SignedHeader;

/** One lying action. Its methods run on the consensus thread, and only while its fault is active. */
interface ByzantineBehavior {
    /** Passes what peer should get in place of message to sender, now or later. A new own unit always has its payload. */
    default void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        sender.sendMessage(peer, message);
    }

    default void observeMessage(int peer, VerifiedMessage message) {}

    /** See {@link ParentOverride}. */
    default List<SignedHeader> selectParents(List<SignedHeader> admitted, List<SignedHeader> selected) {
        return selected;
    }

    /** Returns the content of the next unit, within the unit limits. */
    default List<Envelope> rewriteEnvelopes(List<Envelope> envelopes) {
        return envelopes;
    }

    /** Whether the next content is sent ahead of its unit. A liar otherwise stages only while honest validators demand it. */
    default boolean stagesPayloads(boolean isStaging) {
        return isStaging;
    }

    /** Returns the timestamp of the next unit. */
    default long rewriteWallMillis(long wallMillis) {
        return wallMillis;
    }

    /** Returns what the own core gets in place of message. It also runs while the fault is inactive. */
    default VerifiedMessage rewriteMessage(VerifiedMessage message) {
        return message;
    }

    /** It also runs while the fault is inactive. */
    default void observeBlock(CertifiedBlock block) {}

    /** Returns the monotonic milliseconds by which to call it again. */
    default long runStep() {
        return Long.MAX_VALUE;
    }
}
