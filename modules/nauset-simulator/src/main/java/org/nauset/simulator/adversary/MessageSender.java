package org.nauset.simulator.adversary;

import org.nauset.consensus.message.PeerMessage;

/** The next stage between a lying core and the network. */
@FunctionalInterface
interface MessageSender {
    void sendMessage(int peer, PeerMessage message);
}
