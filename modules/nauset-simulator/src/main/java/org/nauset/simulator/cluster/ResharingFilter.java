package org.nauset.simulator.cluster;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.ResharingMessage;

/** Sees the resharing messages of one process. Peers are named by member index. */
interface ResharingFilter {
    /** Returns the message to send in place of message, or null. */
    @Nullable
    ResharingMessage filterSentMessage(int peerIndex, ResharingMessage message);

    default void observeReceivedMessage(int peerIndex, ResharingMessage message) {}
}
