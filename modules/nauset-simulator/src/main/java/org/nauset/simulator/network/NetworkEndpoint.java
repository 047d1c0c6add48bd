package org.nauset.simulator.network;

import org.nauset.consensus.message.VerifiedMessage;

/** The receiving side of a running validator process. */
public interface NetworkEndpoint {
    void handleMessage(int peerIndex, VerifiedMessage message);

    void handlePeerConnected(int peerIndex);
}
