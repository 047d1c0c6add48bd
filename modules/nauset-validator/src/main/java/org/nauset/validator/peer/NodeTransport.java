package org.nauset.validator.peer;

import org.nauset.consensus.port.MemberNetwork;

/** The links of a validator or an observer, as its consensus thread drives them. Only isConnected and hasInput are thread-safe. */
public interface NodeTransport extends MemberNetwork, AutoCloseable {
    /** Opens the links. No frame is verified before this call. */
    void start();

    boolean isConnected(int memberIndex);

    boolean hasInput();

    /** Delivers waiting input, taking turns among the peers. */
    void pollInputs(PeerInputHandler handler, int maxLiveMessageCount, int maxBulkMessageCount);

    /** Hands everything sent since the previous call to the event loops. */
    void flushFrames();

    @Override
    void close();
}
