package org.nauset.consensus;

import java.util.Arrays;
import java.util.BitSet;
import org.nauset.consensus.block.BlockBuilder;
import org.nauset.consensus.block.CertifiedChain;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.creation.UnitCreator;
import org.nauset.consensus.dag.PendingUnits;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.fetch.DeliveryTracker;
import org.nauset.consensus.fork.ForkHandler;
import org.nauset.consensus.message.LagNotice;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.Ping;
import org.nauset.consensus.message.Pong;

/**
 * Repairs lost messages. With exactly q validators alive one lost message would stop the cluster, so each validator
 * tells each peer what it holds, on every new connection and periodically, and the peer repeats what is missing
 * once the {@link DeliveryTracker} shows that it is no longer in flight.
 */
final class StatusExchange {
    /** A status shares other packets after this time. */
    private static final long MIN_INTERVAL_MILLIS = 200;

    private static final long MAX_INTERVAL_MILLIS = 500;
    /** A flood of statuses causes no more repeats than this permits. */
    private static final long MIN_REPEAT_INTERVAL_MILLIS = 100;

    /** Without a checkpoint for this long, a share may have been lost. */
    private static final long CHECKPOINT_TIMEOUT_MILLIS = 1000;

    /** A slow peer's statuses may be further apart than MAX_INTERVAL_MILLIS. */
    private static final long LAG_LIFETIME_MILLIS = 2000;

    private final CoreContext context;
    private final UnitGraph graph;
    private final PendingUnits pendingUnits;
    private final DeliveryTracker deliveries;
    private final CertifiedChain chain;
    private final BlockBuilder builder;
    private final UnitCreator creator;
    private final ForkHandler forks;
    private final BitSet newConnections = new BitSet();
    private final long[] repeatedMillis;
    /** By peer, until when each status to it is accompanied by a {@link LagNotice}. */
    private final long[] laggingUntilMillis;

    private long sentMillis;
    private boolean isSuspended;

    StatusExchange(
            CoreContext context,
            UnitGraph graph,
            PendingUnits pendingUnits,
            DeliveryTracker deliveries,
            CertifiedChain chain,
            BlockBuilder builder,
            UnitCreator creator,
            ForkHandler forks) {
        this.context = context;
        this.graph = graph;
        this.pendingUnits = pendingUnits;
        this.deliveries = deliveries;
        this.chain = chain;
        this.builder = builder;
        this.creator = creator;
        this.forks = forks;
        repeatedMillis = new long[context.getValidatorCount()];
        laggingUntilMillis = new long[context.getValidatorCount()];
        Arrays.fill(laggingUntilMillis, Long.MIN_VALUE);
        sentMillis = context.getNowMillis();
        Arrays.fill(repeatedMillis, sentMillis - MIN_REPEAT_INTERVAL_MILLIS);
    }

    void handlePeerConnected(int peer) {
        newConnections.set(peer);
        deliveries.handlePeerConnected(peer);
        sendStatus(peer);
    }

    void handlePing(int peer, Ping ping) {
        context.ports().network().send(peer, new Pong(ping.sentMillis()));
        sendStatus(peer);
    }

    void handleStatus(int peer, PeerStatus status) {
        boolean isLagging = chain.getCertifiedHeight() > status.certifiedHeight() + LagNotice.MIN_LAG_BLOCKS;
        laggingUntilMillis[peer] = isLagging ? context.getNowMillis() + LAG_LIFETIME_MILLIS : Long.MIN_VALUE;
        long settledMillis = deliveries.getSettledMillis(peer);
        if (settledMillis > repeatedMillis[peer]
                && context.getNowMillis() >= repeatedMillis[peer] + MIN_REPEAT_INTERVAL_MILLIS) {
            repeatedMillis[peer] = context.getNowMillis();
            forks.repeatMessages(peer, status.knownForkers(), settledMillis);
            creator.repeatNewestUnit(peer, status.recipientRound(), settledMillis);
            builder.repeatShares(peer, status.certifiedHeight(), newConnections.get(peer));
            newConnections.clear(peer);
        } else if (isLossPossible(peer, status)) {
            deliveries.pingPeer(peer);
        }
    }

    /** Returns when to call it again. */
    long sendStatusesIfDue(boolean isFlushing, boolean isSuspendedNow) {
        if (context.getNowMillis() >= sentMillis + (isFlushing ? MIN_INTERVAL_MILLIS : MAX_INTERVAL_MILLIS)
                || isSuspendedNow != isSuspended) {
            isSuspended = isSuspendedNow;
            sentMillis = context.getNowMillis();
            for (int peer = 0; peer < context.getValidatorCount(); peer++) {
                if (peer != context.getOwnIndex()) {
                    sendStatus(peer);
                }
                if (sentMillis < laggingUntilMillis[peer]) {
                    context.ports().network().send(peer, new LagNotice(createStatus(peer)));
                }
            }
        }
        return sentMillis + MAX_INTERVAL_MILLIS;
    }

    private boolean isLossPossible(int peer, PeerStatus status) {
        return forks.isLossPossible(peer, status.knownForkers())
                || creator.isUnitOverdue(status.recipientRound())
                || (chain.getDecidedHeight() > status.certifiedHeight()
                        && context.getNowMillis() >= chain.getCertifiedMillis() + CHECKPOINT_TIMEOUT_MILLIS);
    }

    /** A pending unit counts too, because a second copy would not admit it. */
    private long getReceivedRound(int peer) {
        return Math.max(graph.getNewestRound(peer), pendingUnits.getNewestDirectRound(peer));
    }

    private void sendStatus(int peer) {
        context.ports().network().send(peer, createStatus(peer));
    }

    private PeerStatus createStatus(int peer) {
        return new PeerStatus(
                chain.getCertifiedHeight(),
                chain.getDurableSnapshotHeight(),
                context.ports().store().getArchive().getFirstRetainedHeight(),
                isSuspended ? PeerStatus.SUSPENDED_ROUND : getReceivedRound(peer),
                forks.copyForkers());
    }
}
