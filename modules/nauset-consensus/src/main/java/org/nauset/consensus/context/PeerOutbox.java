package org.nauset.consensus.context;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.PeerNetwork;

/** Sends messages, and lets those that can wait share the packets of the next broadcast. */
public final class PeerOutbox {
    private final PeerNetwork network;
    private final Clock clock;
    private final List<PeerMessage> deferredMessages = new ArrayList<>();
    private final Map<Integer, PeerMessage> deferredReplies = new TreeMap<>();
    private long minDelayMillis;
    private long deadlineMillis = Long.MAX_VALUE;

    public PeerOutbox(PeerNetwork network, Clock clock) {
        this.network = network;
        this.clock = clock;
    }

    public void broadcast(PeerMessage message) {
        network.broadcast(message);
        deadlineMillis = Math.min(deadlineMillis, clock.getMonotonicMillis());
    }

    /** Raises the delay of later calls of {@link #broadcastWithin} and {@link #requestFlush} to at least delayMillis. */
    public void setMinDelay(long delayMillis) {
        minDelayMillis = delayMillis;
    }

    public void broadcastWithin(long delayMillis, PeerMessage message) {
        deferredMessages.add(message);
        requestFlush(delayMillis);
    }

    /** Replaces the peer's previous reply if that is still waiting, so that a peer's requests cannot fill memory. */
    public void replyWithin(long delayMillis, int peer, PeerMessage reply) {
        deferredReplies.put(peer, reply);
        requestFlush(delayMillis);
    }

    /** Makes {@link #flushIfDue} return true within delayMillis. */
    public void requestFlush(long delayMillis) {
        requestUrgentFlush(Math.max(minDelayMillis, delayMillis));
    }

    /** Like {@link #requestFlush}, but ignores {@link #setMinDelay}. */
    public void requestUrgentFlush(long delayMillis) {
        deadlineMillis = Math.min(deadlineMillis, clock.getMonotonicMillis() + delayMillis);
    }

    /** Returns true if this step sends packets to every peer, so that further messages cost no packet. */
    public boolean flushIfDue() {
        if (clock.getMonotonicMillis() < deadlineMillis) {
            return false;
        }
        flushMessages();
        return true;
    }

    public void flushMessages() {
        deferredMessages.forEach(network::broadcast);
        deferredMessages.clear();
        deferredReplies.forEach(network::send);
        deferredReplies.clear();
        deadlineMillis = Long.MAX_VALUE;
    }

    public long getDeadlineMillis() {
        return deadlineMillis;
    }
}
