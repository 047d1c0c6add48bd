package org.nauset.consensus.fetch;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.PendingUnit;
import org.nauset.consensus.dag.PendingUnits;
import org.nauset.consensus.dag.Slot;
import org.nauset.consensus.dag.UnitGraph;

/**
 * The one request at a time with which a lagging validator fetches many rounds. Its reply is admitted as it arrives, so it
 * needs no pending space. Each request goes to a random peer: that spreads it over the peers' budgets, and liars get only
 * their share of the requests, however they behave. See journal/backlog-fetch.md.
 */
final class BacklogFetch {
    static final int NO_PEER = -1;

    /** A unit more than this many rounds above the reached round is part of a backlog. */
    private static final int MAX_CURRENT_ROUNDS = 4;
    /** Above this lag, waiting for a silent source costs less than receiving the oldest rounds twice. */
    private static final int MAX_SHARED_ROUNDS = 8;
    /** Bounds the source's search. With a third of the standard load withheld, this many rounds fill a reply. */
    private static final int ROUNDS_PER_REQUEST = 16;
    /** Above the longest round trip. */
    private static final long IDLE_TIMEOUT_MILLIS = 400;
    /** A source that sends slowly is replaced after this time. */
    private static final long REPLY_TIMEOUT_MILLIS = 1000;
    /** A source that supplied nothing has its full budget again after this time, or has invented the anchor's parents. */
    private static final long RETRY_DELAY_MILLIS = 1000;

    /** Statuses show within this time whether blocks will replace a gap of more than ROUNDS_PER_REQUEST rounds. */
    private static final long GAP_DELAY_MILLIS = 300;
    /** A reply is slow if each of its rounds takes this long to arrive, which is half of the round interval. */
    private static final long SLOW_ROUND_MILLIS = 25;

    private static final int SAMPLE_ROUNDS = 3;

    private final CoreContext context;
    private final UnitGraph graph;
    private final PendingUnits pendingUnits;
    private final QueueingDelay queueingDelay;
    private final RandomGenerator random;
    private final SlowReplies slowReplies;
    private final long[] retryMillis;
    private int sourcePeer = NO_PEER;
    private long sentMillis;
    /** When the first and the latest unit of the reply arrived. */
    private long arrivalMillis;

    private long deliveredMillis;
    /** The round of the reply's first unit; 0 before it, and Long.MAX_VALUE once the reply's speed is measured. */
    private long firstDeliveredRound;

    private long anchorRound;
    /** The reached round when the latest request was sent. */
    private long initialRound = Long.MIN_VALUE;
    /** No other peer is asked for the slots below the anchor while the request is open. */
    private boolean isExclusive;

    BacklogFetch(CoreContext context, UnitGraph graph, PendingUnits pendingUnits, QueueingDelay queueingDelay) {
        this.context = context;
        this.graph = graph;
        this.pendingUnits = pendingUnits;
        this.queueingDelay = queueingDelay;
        random = context.createRandom("backlog sources");
        slowReplies = new SlowReplies(context.cluster().getCommittee().getFaultBound());
        retryMillis = new long[context.getValidatorCount()];
        Arrays.fill(retryMillis, Long.MIN_VALUE);
    }

    boolean isInBacklog(PendingUnit unit) {
        return unit.getReference().round() > getReachedRound() + MAX_CURRENT_ROUNDS;
    }

    boolean claimsSlot(Slot slot) {
        return isExclusive && slot.round() < anchorRound && isOpen();
    }

    boolean isLinkSlow() {
        return slowReplies.isLinkSlow(context.getNowMillis());
    }

    /** Returns the one of idlePeers to ask now, or NO_PEER. */
    int selectSource(Collection<Integer> idlePeers) {
        if (isOpen()) {
            return NO_PEER;
        }
        List<Integer> peers = idlePeers.stream()
                .filter(peer -> context.getNowMillis() >= retryMillis[peer] && getLeadRounds(peer) > MAX_CURRENT_ROUNDS)
                .filter(peer -> isDue(selectAnchor(peer)))
                .toList();
        return peers.isEmpty() ? NO_PEER : peers.get(random.nextInt(peers.size()));
    }

    /** Returns the anchor of the request to the selected peer. */
    PendingUnit openRequest(int peer) {

        PendingUnit anchor = selectAnchor(peer);
        // A reply omits a unit below its creator's newest one, which only a request for that slot brings.
        boolean hasAdvanced = getReachedRound() > initialRound + 1;
        long leadingPeerCount = IntStream.range(0, retryMillis.length)
                .filter(other -> getLeadRounds(other) > MAX_SHARED_ROUNDS)
                .count();
        isExclusive = hasAdvanced
                && leadingPeerCount > context.cluster().getCommittee().getFaultBound();
        anchorRound = anchor.getReference().round();
        initialRound = getReachedRound();
        sourcePeer = peer;
        sentMillis = context.getNowMillis();
        deliveredMillis = sentMillis;
        firstDeliveredRound = 0;
        retryMillis[peer] = sentMillis + RETRY_DELAY_MILLIS;
        return anchor;
    }

    /** Call for each unit that peer has sent on request. */
    void recordDelivery(int peer, long round, boolean isNew) {
        if (peer != sourcePeer) {
            return;
        }
        deliveredMillis = context.getNowMillis();
        if (isNew) {
            retryMillis[peer] = deliveredMillis;
        }
        if (firstDeliveredRound == 0) {
            firstDeliveredRound = round;
            arrivalMillis = deliveredMillis;
        } else if (round - SAMPLE_ROUNDS >= firstDeliveredRound) {
            boolean isReplySlow = deliveredMillis - arrivalMillis >= SLOW_ROUND_MILLIS * SAMPLE_ROUNDS;
            slowReplies.recordReply(peer, isReplySlow, deliveredMillis);
            firstDeliveredRound = Long.MAX_VALUE;
        }
    }

    void closeRequest(int peer) {
        if (peer == sourcePeer) {
            sourcePeer = NO_PEER;
        }
    }

    private boolean isDue(PendingUnit anchor) {
        return anchor.getReference().round() <= getReachedRound() + ROUNDS_PER_REQUEST
                || context.getNowMillis() >= anchor.getReceivedMillis() + GAP_DELAY_MILLIS;
    }

    private boolean isOpen() {
        return sourcePeer != NO_PEER
                && context.getNowMillis() < deliveredMillis + IDLE_TIMEOUT_MILLIS + queueingDelay.getMeasuredMillis()
                && context.getNowMillis()
                        < sentMillis + REPLY_TIMEOUT_MILLIS + queueingDelay.getDelayMillis(sentMillis);
    }

    /** The peer's highest own unit within ROUNDS_PER_REQUEST, or else its lowest beyond. */
    private PendingUnit selectAnchor(int peer) {
        return LongStream.concat(
                        LongStream.iterate(ROUNDS_PER_REQUEST, lead -> lead > MAX_CURRENT_ROUNDS, lead -> lead - 1),
                        LongStream.range(ROUNDS_PER_REQUEST + 1, getLeadRounds(peer)))
                .mapToObj(lead -> pendingUnits.findFirstUnit(getReachedRound() + lead, peer))
                .filter(Objects::nonNull)
                .findFirst()
                .orElseGet(() -> Objects.requireNonNull(pendingUnits.findNewestUnit(peer)));
    }

    /** How far the newest pending unit from peer is above the reached round. */
    private long getLeadRounds(int peer) {
        PendingUnit newest = pendingUnits.findNewestUnit(peer);
        return newest == null ? 0 : newest.getReference().round() - getReachedRound();
    }

    /** Downloaded blocks and snapshots do not raise the quorum round. */
    private long getReachedRound() {
        return Math.max(graph.getQuorumRound(), graph.getCertifiedHeight());
    }
}
