package org.nauset.consensus.sync;

/** A series of requests to one peer, each sent after the reply to the previous one. Only {@link PeerPool} changes it. */
abstract class Download {
    enum State {
        AWAITING_REPLY,
        /** Other peers may be asked for the same data, but a late reply is still used. */
        OVERDUE,
        /** The reply is being processed. */
        ANSWERED
    }

    final int peer;
    State state = State.AWAITING_REPLY;
    long requestId;
    long requestMillis;
    long replyMillis;
    long timeoutMillis;
    /** The bulk bytes received from the peer before the request. */
    long initialReceivedBytes;
    /** When the reply was first seen arriving, or Long.MAX_VALUE. */
    long arrivalMillis;
    /** When the reply was last seen arriving, and its size by then. */
    long progressMillis;

    long progressBytes;

    Download(int peer) {
        this.peer = peer;
    }
}
