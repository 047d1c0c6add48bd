package org.nauset.consensus.recovery;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.RecoveryReply;
import org.nauset.consensus.message.RecoveryRequest;
import org.nauset.consensus.message.SigningClaim;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.SigningWitness;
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
 *
 * <p>Two more rules keep a second instance with the same keys from signing beside the first
 * (journal/bugs/second-instance-takeover.md). A recovering validator leaves a {@link SigningClaim} with q peers, waits, and
 * repeats its pass, until neither an own unit nor a higher claim has appeared meanwhile. A validator that has not signed for
 * a while asks q - 1 peers first, of which an honest one has that claim. It then makes a higher claim and waits in the same
 * way. It keeps its record, because a claim shows no lost unit.
 */
public final class RecoveryProtocol {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryProtocol.class);
    private static final long REQUEST_INTERVAL_MILLIS = 500;

    /** Longer than a running instance needs to regain the connections that this one has taken from it, and to sign. */
    private static final long MIN_PASS_INTERVAL_MILLIS = 5000;
    /** The interval is random, so that one of two recovering instances finishes first. */
    private static final long MAX_PASS_INTERVAL_MILLIS = 8000;
    /** Well below MIN_PASS_INTERVAL_MILLIS, after which another instance may have taken over. */
    private static final long MAX_SIGNING_PAUSE_MILLIS = 2000;
    /** Longer than a running instance's longest interval between units. */
    private static final long WATCH_INTERVAL_MILLIS = 3000;

    /** A claimant has seen a unit this far above its claim and has yielded, although the last unit may have reached nobody. */
    private static final int CLAIM_LIFETIME_ROUNDS = 8;

    private static final long WARNING_INTERVAL_MILLIS = 30_000;

    private enum State {
        /** A pass runs or is scheduled, after a start or after an unknown own unit. */
        COLLECTING,
        /** A recovering validator's claim is being synced, or a pass delivers it. */
        CLAIMING,
        /** A pass runs because the validator has not signed recently. */
        CONFIRMING,
        PERMITTED
    }

    private final CoreContext context;
    private final SigningState signing;
    private final UnitGraph graph;
    private final RandomGenerator random;
    private final SigningClaims claims;
    private final PassLifetime passLifetime = new PassLifetime();
    /** By creator, the newest validly signed header seen, admitted or not. An own one is durable. */
    private final Map<Integer, SignedHeader> newestHeaders = new HashMap<>();
    /** By peer, the newest unit in its first reply; round 0 if it has none. */
    private final Map<Integer, UnitReference> replies = new TreeMap<>();

    private long nonce;
    private State state = State.COLLECTING;
    private long passStartMillis;
    private long nextRequestMillis;
    private long nextWarningMillis;
    private long permittedUntilMillis;
    /** When a unit was last permitted, and the last signed round at that time. */
    private long requestMillis;

    private long requestRound = Long.MAX_VALUE;
    /** This process must make a claim although its record is intact, because another has made one or may be signing. */
    private boolean isContested;
    /** The fence of the previous pass, if that pass made no claim because another process was signing; otherwise -1. */
    private long watchedFence = -1;
    /** The round of this recovery's claim, which is the fence that its previous pass found, or -1. */
    private long previousFence = -1;

    public RecoveryProtocol(CoreContext context, SigningState signing, UnitGraph graph) {
        this.context = context;
        this.signing = signing;
        this.graph = graph;
        random = context.createRandom("recovery");
        claims = new SigningClaims(context);
        // A claim ends with its epoch, and an observer makes none.
        isContested = context.isVoting()
                && signing.getMode() == SigningState.Mode.SIGNING
                && signing.hasNotSignedSinceRecovery();
        startPass(State.COLLECTING, 0);
        SignedHeader lastHeader = signing.getLastHeader();
        if (lastHeader != null) {
            newestHeaders.put(context.getOwnIndex(), lastHeader);
        }
    }

    /** Skips the first pass if the previous epoch had finished one, which keeps a round trip out of the boundary. */
    public void inheritPermission(RecoveryProtocol previous) {
        // Peers forget an extension with its epoch.
        if (previous.state == State.PERMITTED
                && !previous.passLifetime.wasLastPassSlow()
                && signing.getMode() == SigningState.Mode.SIGNING
                && !isContested) {
            state = State.PERMITTED;
            previous.extendPermission();
            permittedUntilMillis = previous.permittedUntilMillis;
        }
    }

    /** Call after the log is replayed, with the round that the validator's {@link SigningWitness} has recorded. */
    public void checkWitness(SigningWitness.@Nullable SignedRound witnessed) {
        if (witnessed != null && signing.isAboveRecord(witnessed)) {
            LOGGER.warn(
                    "the key directory shows a unit of epoch={} and round={}, which the log lacks: the data directory is stale",
                    witnessed.epoch(),
                    witnessed.round());
            restartRecovery();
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
        if (claims.acceptRequest(peer, request) && signing.getMode() == SigningState.Mode.SIGNING) {
            context.ports()
                    .network()
                    .send(
                            peer,
                            new RecoveryReply(
                                    request.nonce(),
                                    newestHeaders.get(context.getOwnIndex()),
                                    newestHeaders.get(peer),
                                    claims.findHighestClaim(peer)));
        }
    }

    public void handleReply(int peer, RecoveryReply reply) {
        if (reply.requesterHeader() != null) {
            observeHeader(reply.requesterHeader());
        }
        claims.recordClaim(reply.claim());
        checkRivalClaim();
        SignedHeader header = reply.senderHeader();
        UnitReference newest = header == null ? new UnitReference(peer, 0, Digest.ZERO) : header.getReference();
        if (state != State.PERMITTED && reply.nonce() == nonce && newest.creator() == peer) {
            replies.putIfAbsent(peer, newest);
        }
    }

    public void handlePeerConnected(int peer) {
        if (state != State.PERMITTED && context.getNowMillis() >= passStartMillis && !replies.containsKey(peer)) {
            RecoveryRequest request =
                    claims.createRequest(nonce, previousFence >= 0, passLifetime.getExtensionMillis());
            context.ports().network().send(peer, request);
        }
    }

    /** Returns when to call it again. */
    public long runStep() {
        claims.pollSignature();
        checkOwnRound(graph.getNewestRound(context.getOwnIndex()));
        if (state != State.PERMITTED) {
            evaluateReplies();
        }
        if (state == State.PERMITTED) {
            return Long.MAX_VALUE;
        }
        sendRequestsIfDue();
        return nextRequestMillis;
    }

    /**
     * Call just before signing a unit above {@link SigningState#getLastRound}. After false, a peer's reply causes the step in
     * which to call it again.
     */
    public boolean requestPermission() {
        extendPermission();
        if (state == State.PERMITTED && context.getNowMillis() > permittedUntilMillis) {
            startPass(State.CONFIRMING, 0);
            sendRequestsIfDue();
        }
        requestMillis = context.getNowMillis();
        requestRound = state == State.PERMITTED ? signing.getLastRound() : Long.MAX_VALUE;
        return state == State.PERMITTED;
    }

    /** Only a unit that was signed shows another process that this one runs. */
    private void extendPermission() {
        if (state == State.PERMITTED && signing.getLastRound() > requestRound) {
            permittedUntilMillis = requestMillis + MAX_SIGNING_PAUSE_MILLIS;
        }
    }

    /** STARTING, RECOVERING or ACTIVE. */
    public CoreStatus.Phase getPhase() {
        if (signing.getMode() != SigningState.Mode.SIGNING) {
            return CoreStatus.Phase.RECOVERING;
        }
        return state == State.COLLECTING || state == State.CLAIMING
                ? CoreStatus.Phase.STARTING
                : CoreStatus.Phase.ACTIVE;
    }

    private void startPass(State newState, long delayMillis) {
        state = newState;
        nonce = random.nextLong();
        replies.clear();
        passStartMillis = context.getNowMillis() + delayMillis;
        nextRequestMillis = passStartMillis;
        nextWarningMillis = passStartMillis + WARNING_INTERVAL_MILLIS;
    }

    private void sendRequestsIfDue() {
        if (context.getNowMillis() >= nextRequestMillis) {
            nextRequestMillis = context.getNowMillis() + REQUEST_INTERVAL_MILLIS;
            IntStream.range(0, context.getValidatorCount())
                    .filter(peer -> peer != context.getOwnIndex())
                    .forEach(this::handlePeerConnected);
        }
    }

    private void evaluateReplies() {
        // A confirmation uses only the own units that the replies show, so it need not wait for the repliers' units.
        List<UnitReference> counted = replies.values().stream()
                .filter(newest -> state == State.CONFIRMING || isConfirmed(newest))
                .toList();
        int requiredCount = context.cluster().getCommittee().getQuorumSize() - (signing.isRecovering() ? 0 : 1);
        if (counted.size() < requiredCount) {
            warnIfMarkBlocks(counted.size(), requiredCount);
            return;
        }
        if (state == State.CLAIMING) {
            startPass(State.COLLECTING, drawPassIntervalMillis());
            return;
        }
        state = State.PERMITTED;
        permittedUntilMillis = passStartMillis + passLifetime.finishPass(context.getNowMillis() - passStartMillis);
        requestRound = Long.MAX_VALUE;
        if (signing.isRecovering() || isContested) {
            finishRecoveryPass(
                    counted.stream().mapToLong(UnitReference::round).max().orElseThrow());
        }
    }

    private void finishRecoveryPass(long highestRound) {
        SignedHeader ownHeader = newestHeaders.get(context.getOwnIndex());
        long ownRound = Math.max(
                graph.getNewestRound(context.getOwnIndex()),
                ownHeader == null ? 0 : ownHeader.getHeader().round());
        long fence = Math.max(Math.max(highestRound, graph.getStartRound()) + 1, ownRound);
        if (previousFence >= 0 && claims.findRivalClaim() != null) {
            LOGGER.warn("another process with this validator's keys is recovering too; this one waits for it");
            previousFence = -1;
            watchedFence = fence;
            // The other process finishes its own wait and signs within this time.
            startPass(State.COLLECTING, MAX_PASS_INTERVAL_MILLIS + drawPassIntervalMillis());
            return;
        }
        if (ownRound <= previousFence) {
            if (signing.isRecovering()) {
                signing.setFence(Math.max(fence, previousFence));
            }
            previousFence = -1;
            isContested = false;
            return;
        }
        if (previousFence >= 0) {
            LOGGER.warn(
                    "another process with this validator's keys has signed round={}; this one signs nothing until it has stopped",
                    ownRound);
        }
        // A further claim would delay the signing process after each of its pauses.
        if (previousFence >= 0 || (watchedFence >= 0 && ownRound > watchedFence)) {
            previousFence = -1;
            watchedFence = fence;
            startPass(State.COLLECTING, WATCH_INTERVAL_MILLIS);
            return;
        }
        watchedFence = -1;
        startPass(State.CLAIMING, 0);
        // No request leaves before the claim is durable.
        passStartMillis = Long.MAX_VALUE;
        long claimNonce = nonce;
        Runnable syncHandler = () -> {
            if (nonce == claimNonce) {
                startPass(State.CLAIMING, 0);
            }
        };
        previousFence = claims.createClaim(fence, () -> context.ports().store().requestSync(syncHandler));
    }

    private long drawPassIntervalMillis() {
        return random.nextLong(MIN_PASS_INTERVAL_MILLIS, MAX_PASS_INTERVAL_MILLIS);
    }

    /** A recovered validator ignores a claim that its fence covers: a process before its own made that one. */
    private void checkRivalClaim() {
        SigningClaim rival = claims.findRivalClaim();
        if (rival != null
                && !signing.isRecovering()
                && !isContested
                && rival.round() + CLAIM_LIFETIME_ROUNDS > signing.getLastRound()
                && (signing.getMode() == SigningState.Mode.FENCED || rival.round() > signing.getFence())) {
            LOGGER.warn(
                    "another process with this validator's keys has recovered up to round={}; this one first waits to see whether it signs",
                    rival.round());
            isContested = true;
            startPass(State.COLLECTING, 0);
        }
    }

    private void restartRecovery() {
        signing.startRecovering();
        previousFence = -1;
        watchedFence = -1;
        startPass(State.COLLECTING, 0);
    }

    private void warnIfMarkBlocks(int replyCount, int requiredCount) {
        if (signing.getMode() == SigningState.Mode.MARKED && context.getNowMillis() >= nextWarningMillis) {
            nextWarningMillis = context.getNowMillis() + WARNING_INTERVAL_MILLIS;
            LOGGER.warn(
                    "recovery has replyCount={} of requiredCount={}, and recovering peers do not reply. If this data directory is the original and not a restored copy, stop the validator and run `nauset validator unmark-recovering`",
                    replyCount,
                    requiredCount);
        }
    }

    /**
     * A later unit of the same creator also confirms the round; the named unit may be one that no unit links. So does a
     * checkpoint, which is all that an observing or muted validator receives.
     */
    private boolean isConfirmed(UnitReference newest) {
        return graph.isSatisfied(newest)
                || graph.getNewestRound(newest.creator()) > newest.round()
                || graph.getCertifiedHeight() >= newest.round();
    }

    private void checkOwnRound(long round) {
        if (signing.isAboveRecord(round)) {
            LOGGER.warn(
                    "this validator's keys signed round={}, which its log lacks: the data directory is stale, or another process uses the keys",
                    round);
            restartRecovery();
        }
    }
}
