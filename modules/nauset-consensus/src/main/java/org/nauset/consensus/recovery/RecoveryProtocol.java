package org.nauset.consensus.recovery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.RecoveryReply;
import org.nauset.consensus.message.RecoveryRequest;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.UnitReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a validator may sign after a start. It asks every peer for its newest unit, and counts a reply once that
 * unit is satisfied here or a later one of its creator is admitted, so that a liar cannot invent a high round.
 *
 * <p>An intact validator needs q - 1 replies. A recovering one needs q. If it signed round k, then q - 1 others signed
 * round k - 1, and one of them is an honest replier; so it has signed nothing above the highest reply plus one.
 */
public final class RecoveryProtocol {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryProtocol.class);
    private static final long REQUEST_INTERVAL_MILLIS = 500;

    private final CoreContext context;
    private final SigningState signing;
    private final UnitGraph graph;
    private final RandomGenerator random;
    /** By creator, the newest validly signed header seen, admitted or not. An own one is durable. */
    private final Map<Integer, SignedHeader> newestHeaders = new HashMap<>();
    /** By peer, the newest unit in its first reply; round 0 if it has none. */
    private final Map<Integer, UnitReference> replies = new TreeMap<>();

    private long nonce;
    private long nextRequestMillis = Long.MIN_VALUE;
    private boolean isWaiting = true;

    public RecoveryProtocol(CoreContext context, SigningState signing, UnitGraph graph) {
        this.context = context;
        this.signing = signing;
        this.graph = graph;
        random = context.createRandom("recovery");
        nonce = random.nextLong();
        SignedHeader lastHeader = signing.getLastHeader();
        if (lastHeader != null) {
            newestHeaders.put(context.getOwnIndex(), lastHeader);
        }
    }

    /** Takes every verified header. Call before the unit is logged, so that a stale disk is marked first. */
    public void observeHeader(SignedHeader header) {
        UnitReference reference = header.getReference();
        newestHeaders.merge(
                reference.creator(),
                header,
                (known, added) -> reference.round() > known.getHeader().round() ? added : known);
        if (reference.creator() == context.getOwnIndex()) {
            checkOwnRound(reference.round());
        }
    }

    /** A validator that lost its disk does not know its newest unit, so it stays silent until it has signed again. */
    public void handleRequest(int peer, RecoveryRequest request) {
        if (signing.getMode() == SigningState.Mode.SIGNING) {
            context.ports()
                    .network()
                    .send(
                            peer,
                            new RecoveryReply(
                                    request.nonce(),
                                    newestHeaders.get(context.getOwnIndex()),
                                    newestHeaders.get(peer)));
        }
    }

    public void handleReply(int peer, RecoveryReply reply) {
        if (reply.requesterHeader() != null) {
            observeHeader(reply.requesterHeader());
        }
        SignedHeader header = reply.senderHeader();
        UnitReference newest = header == null ? new UnitReference(peer, 0, Digest.ZERO) : header.getReference();
        if (isWaiting && reply.nonce() == nonce && newest.creator() == peer) {
            replies.putIfAbsent(peer, newest);
        }
    }

    public void handlePeerConnected(int peer) {
        if (isWaiting && !replies.containsKey(peer)) {
            context.ports().network().send(peer, new RecoveryRequest(nonce));
        }
    }

    /** Returns when to call it again. */
    public long runStep() {
        checkOwnRound(graph.getNewestRound(context.getOwnIndex()));
        if (!isWaiting) {
            return Long.MAX_VALUE;
        }
        boolean isRecovering = signing.getMode() == SigningState.Mode.RECOVERING;
        List<UnitReference> counted =
                replies.values().stream().filter(this::isConfirmed).toList();
        if (counted.size() >= context.cluster().getGenesis().getQuorumSize() - (isRecovering ? 0 : 1)) {
            isWaiting = false;
            if (isRecovering) {
                long highestRound =
                        counted.stream().mapToLong(UnitReference::round).max().orElseThrow();
                signing.setFence(Math.max(highestRound + 1, graph.getNewestRound(context.getOwnIndex())));
            }
            return Long.MAX_VALUE;
        }
        if (context.getNowMillis() >= nextRequestMillis) {
            nextRequestMillis = context.getNowMillis() + REQUEST_INTERVAL_MILLIS;
            IntStream.range(0, context.getValidatorCount())
                    .filter(peer -> peer != context.getOwnIndex())
                    .forEach(this::handlePeerConnected);
        }
        return nextRequestMillis;
    }

    /** True if units above {@link SigningState#getLastRound} may be signed. */
    public boolean canSign() {
        return !isWaiting;
    }

    /** STARTING, RECOVERING or ACTIVE. */
    public CoreStatus.Phase getPhase() {
        if (signing.getMode() != SigningState.Mode.SIGNING) {
            return CoreStatus.Phase.RECOVERING;
        }
        return isWaiting ? CoreStatus.Phase.STARTING : CoreStatus.Phase.ACTIVE;
    }

    /** A later unit of the same creator also confirms the round; the named unit may be one that no unit links. */
    private boolean isConfirmed(UnitReference newest) {
        return graph.isSatisfied(newest) || graph.getNewestRound(newest.creator()) > newest.round();
    }

    private void checkOwnRound(long round) {
        if (round > signing.getLastRound() && signing.getMode() != SigningState.Mode.RECOVERING) {
            LOGGER.warn(
                    "the data directory is stale: this validator signed round={} but its log ends at round={}",
                    round,
                    signing.getLastRound());
            signing.startRecovering();
            isWaiting = true;
            nonce = random.nextLong();
            replies.clear();
            nextRequestMillis = Long.MIN_VALUE;
        }
    }
}
