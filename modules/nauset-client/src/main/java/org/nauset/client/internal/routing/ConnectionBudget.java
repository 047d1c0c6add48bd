package org.nauset.client.internal.routing;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Limits the connections of one process, and the rate at which late receipts open new ones. Thread-safe. */
public final class ConnectionBudget {
    /** Lets a few gateways spread their load and probe the validators of the largest cluster. */
    private static final int SPARE_CONNECTION_COUNT = 256;
    /** What one member's gateways may open beyond their share, however many other members in the process have opened. */
    private static final int MEMBER_SPARE_CONNECTION_COUNT = 32;

    /** Enough to find out soon that the cluster is running, and negligible while it is not. */
    private static final double SPECULATIVE_FAILOVERS_PER_SECOND = 5;
    /** Moves a third of the gateways in about 3 s, when validators censor only some of their gateways. */
    private static final double OVERTAKEN_FAILOVERS_PER_GATEWAY_SECOND = 0.1;

    /**
     * Keeps each handshake short when thousands of gateways reconnect together. At 250 ms per handshake across an
     * ocean it allows 2,000 per second, about what eight cores complete.
     */
    private static final int MAX_HANDSHAKE_COUNT = 512;
    /** Few gateways have this many envelopes waiting, and they carry most of the instructions. */
    private static final int URGENT_ENVELOPE_COUNT = 8;

    private static final class Usage {
        final AtomicInteger connectionCount = new AtomicInteger();
        final AtomicInteger gatewayCount = new AtomicInteger();

        boolean hasRoom(int spareCount) {
            return connectionCount.get() < gatewayCount.get() * 3 / 2 + spareCount;
        }
    }

    private final AtomicInteger handshakeCount = new AtomicInteger();
    private final Usage total = new Usage();
    private final Map<Integer, Usage> usageByMember = new ConcurrentHashMap<>();
    private final TokenBucket speculativeFailovers = new TokenBucket(System.nanoTime());
    private final TokenBucket overtakenFailovers = new TokenBucket(System.nanoTime());

    public void addConnections(int memberIndex, int delta) {
        total.connectionCount.addAndGet(delta);
        getUsage(memberIndex).connectionCount.addAndGet(delta);
    }

    public void addHandshakes(int delta) {
        handshakeCount.addAndGet(delta);
    }

    /** Whether a disconnected gateway may connect now. Those with more waiting envelopes go first. */
    public boolean canStartHandshake(int waitingEnvelopeCount) {
        return waitingEnvelopeCount >= URGENT_ENVELOPE_COUNT
                || handshakeCount.get() < (waitingEnvelopeCount > 0 ? MAX_HANDSHAKE_COUNT : MAX_HANDSHAKE_COUNT / 2);
    }

    public void addGateways(int memberIndex, int delta) {
        total.gatewayCount.addAndGet(delta);
        getUsage(memberIndex).gatewayCount.addAndGet(delta);
    }

    public int getConnectionCount() {
        return total.connectionCount.get();
    }

    /**
     * Whether a gateway may open a connection beyond its first. An overloaded member cannot use up another's share. A
     * process has at most 2 connections per gateway plus the spare ones, and 1.5 if all belong to one member. */
    public boolean hasSpareConnection(int memberIndex) {
        return total.hasRoom(SPARE_CONNECTION_COUNT) || getUsage(memberIndex).hasRoom(MEMBER_SPARE_CONNECTION_COUNT);
    }

    /** @param isOvertaken whether an envelope sent later is already final, which rules out a pause of the cluster */
    public synchronized boolean tryAcquireFailover(boolean isOvertaken, long nowNanos) {
        double overtakenRate = total.gatewayCount.get() * OVERTAKEN_FAILOVERS_PER_GATEWAY_SECOND;
        return (isOvertaken && overtakenFailovers.tryAcquire(overtakenRate, nowNanos))
                || speculativeFailovers.tryAcquire(SPECULATIVE_FAILOVERS_PER_SECOND, nowNanos);
    }

    private Usage getUsage(int memberIndex) {
        return usageByMember.computeIfAbsent(memberIndex, index -> new Usage());
    }
}
