package org.nauset.consensus;

import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.nauset.consensus.block.BlockChain;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.creation.UnitCreator;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.fork.AlertSender;
import org.nauset.consensus.fork.ForkRegistry;
import org.nauset.consensus.message.PeerStatus;

/**
 * Repairs lost messages. With exactly q validators alive one lost message would stop the cluster, so each validator
 * tells each peer what it holds, on every new connection and periodically, and the peer repeats what is missing.
 */
final class StatusExchange {
    /** A status shares other packets after this time. */
    private static final long MIN_INTERVAL_MILLIS = 200;

    private static final long MAX_INTERVAL_MILLIS = 500;
    /** A flood of statuses causes no more repeats than this permits. */
    private static final long MIN_REPEAT_INTERVAL_MILLIS = 100;

    private final CoreContext context;
    private final UnitGraph graph;
    private final BlockChain chain;
    private final UnitCreator creator;
    private final ForkRegistry forks;
    private final AlertSender alerts;
    private final BitSet newConnections = new BitSet();
    private final long[] nextRepeatMillis;
    private long sentMillis;

    StatusExchange(
            CoreContext context,
            UnitGraph graph,
            BlockChain chain,
            UnitCreator creator,
            ForkRegistry forks,
            AlertSender alerts) {
        this.context = context;
        this.graph = graph;
        this.chain = chain;
        this.creator = creator;
        this.forks = forks;
        this.alerts = alerts;
        nextRepeatMillis = new long[context.getValidatorCount()];
        sentMillis = context.getNowMillis();
        Arrays.fill(nextRepeatMillis, sentMillis);
    }

    void handlePeerConnected(int peer) {
        newConnections.set(peer);
        sendStatus(peer);
    }

    void handleStatus(int peer, PeerStatus status) {
        if (context.getNowMillis() < nextRepeatMillis[peer]) {
            return;
        }
        nextRepeatMillis[peer] = context.getNowMillis() + MIN_REPEAT_INTERVAL_MILLIS;
        boolean isNewConnection = newConnections.get(peer);
        newConnections.clear(peer);
        forks.sendMissingProofs(peer, status.knownForkers());
        alerts.repeatAlerts(peer);
        creator.repeatNewestUnit(peer, status.recipientRound(), isNewConnection);
        chain.repeatShares(peer, status.certifiedHeight(), isNewConnection);
    }

    /** Returns when to call it again. */
    long sendStatusesIfDue(boolean isFlushing) {
        if (context.getNowMillis() >= sentMillis + (isFlushing ? MIN_INTERVAL_MILLIS : MAX_INTERVAL_MILLIS)) {
            sentMillis = context.getNowMillis();
            IntStream.range(0, context.getValidatorCount())
                    .filter(peer -> peer != context.getOwnIndex())
                    .forEach(this::sendStatus);
        }
        return sentMillis + MAX_INTERVAL_MILLIS;
    }

    private void sendStatus(int peer) {
        long firstRetainedHeight = context.ports().store().getArchive().getFirstRetainedHeight();
        context.ports()
                .network()
                .send(
                        peer,
                        new PeerStatus(
                                chain.getCertifiedHeight(),
                                chain.getDurableSnapshotHeight(),
                                firstRetainedHeight,
                                graph.getNewestRound(peer),
                                forks.copyForkers()));
    }
}
