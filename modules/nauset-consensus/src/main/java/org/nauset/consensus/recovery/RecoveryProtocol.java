package org.nauset.consensus.recovery;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerVersion;
import org.nauset.consensus.message.RecoveryReply;
import org.nauset.consensus.message.RecoveryRequest;
import org.nauset.consensus.message.RecoveryRequest.SigningProcess;
import org.nauset.consensus.message.SigningClaim;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.PeerNetwork;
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
 * repeats its pass, until neither an own unit nor a higher claim has appeared meanwhile. A validator signs only within the
 * {@link PassLifetime} of a pass in which q - 1 peers showed no such claim, which is shorter than the claimant's wait. If the
 * claimant may not see one of its later units, it makes a higher claim and waits in the same way. It keeps its record, because a
 * claim shows no lost unit.
 *
 * <p>After its wait, a claimant leaves a final claim with the same peers, and only then signs. A final claim therefore stands for a
 * unit, and any other process that could sign the same round recovers (journal/bugs/returning-first-site-forks.md). Copies of one
 * intact record make no claim; {@link SigningLeases} admits one of them. Only a final claim outlasts its epoch, so that
 * the q holders of a recovery's claim stop an earlier process in every later epoch. Every validator also leaves a final claim, without a
 * wait, before its first unit of an epoch, because the holders may have changed.
 */
public final class RecoveryProtocol {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryProtocol.class);
    private static final long REQUEST_INTERVAL_MILLIS = 500;

    /** Longer than a running instance needs to regain the connections that this one has taken from it, and to sign. */
    private static final long MIN_PASS_INTERVAL_MILLIS = 5000;
    /** The interval is random, so that one of two recovering instances finishes first. */
    private static final long MAX_PASS_INTERVAL_MILLIS = 8000;
    /** A quarter of a pass's lifetime, so that round trips of up to 2 s delay no unit. */
    private static final long RENEWAL_INTERVAL_MILLIS = 1000;
    /** An unused permission ends early: a copy of this disk, which makes no claim, may have been started meanwhile. */
    private static final long MAX_SIGNING_PAUSE_MILLIS = 2000;
    /** Longer than a running instance's longest interval between units. */
    private static final long WATCH_INTERVAL_MILLIS = 3000;

    private static final long WARNING_INTERVAL_MILLIS = 30_000;

    private enum State {
        /** A pass runs or is scheduled, after a start or after an unknown own unit. */
        COLLECTING,
        /** A recovering validator's claim is being synced, or a pass delivers it. */
        CLAIMING,
        /** The wait has ended, or an epoch has begun. The final claim is being synced, or a pass delivers it. */
        FINALIZING,
        /** A pass renews the permission. The previous one stays valid meanwhile, until it expires. */
        CONFIRMING,
        PERMITTED
    }

    private final CoreContext context;
    private final SigningState signing;
    private final UnitGraph graph;
    private final RandomGenerator random;
    private final SigningClaims claims;
    private final SigningClaims finalClaims;
    private final PeerClaims peerClaims;
    private final SigningLeases leases;
    private final PassLifetime passLifetime = new PassLifetime();
    /** By creator, the newest validly signed header seen, admitted or not. An own one is durable. */
    private final Map<Integer, SignedHeader> newestHeaders = new HashMap<>();
    /** By peer, the newest unit in its first reply; round 0 if it has none. */
    private final Map<Integer, UnitReference> replies = new TreeMap<>();
    /** By peer, the highest own round that its replies have shown. */
    private final Map<Integer, Long> deliveredRounds = new HashMap<>();

    /** By peer, its reply since the latest request. */
    private final Map<Integer, RecoveryReply> latestReplies = new HashMap<>();

    /** The own final claim, once it is durable. */
    private @Nullable SigningClaim durableFinalClaim;

    private boolean hasClaimedLastUnit;
    private long nonce;
    private State state = State.COLLECTING;
    private long passStartMillis;
    private long nextRequestMillis;
    private long nextWarningMillis;
    private long permittedUntilMillis;
    /** When the permission was last obtained or used. */
    private long activeMillis;
    /** This process must make a claim although its record is intact, because another has made one or may be signing. */
    private boolean isContested;
    /** The fence of the previous pass, if that pass made no claim because another process was signing; otherwise -1. */
    private long watchedFence = -1;
    /** The round of this recovery's claim, which is the fence that its previous pass found, or -1. */
    private long previousFence = -1;
    /** The round of this recovery's final claim. */
    private long finalFence;
    /** The peers may hold no final claim of this process, whose next unit is its first of the epoch. */
    private boolean needsEpochClaim;

    public RecoveryProtocol(CoreContext context, SigningState signing, UnitGraph graph) {
        this.context = context;
        this.signing = signing;
        this.graph = graph;
        random = context.createRandom("recovery");
        claims = new SigningClaims(context, /* isFinal= */ false);
        finalClaims = new SigningClaims(context, /* isFinal= */ true);
        peerClaims = new PeerClaims(context);
        leases = new SigningLeases(context);
        durableFinalClaim = finalClaims.findOwnClaim();
        if (context.isVoting() && signing.hasUnclaimedFence()) {
            LOGGER.info("the latest recovery has left no claim with the peers, so this validator repeats it");
            signing.startRecovering();
        }
        // A first claim ends with its epoch, and an observer makes none.
        isContested = context.isVoting()
                && signing.getMode() == SigningState.Mode.SIGNING
                && signing.hasNotSignedSinceRecovery();
        startPass(State.COLLECTING, 0);
        SignedHeader lastHeader = signing.getLastHeader();
        needsEpochClaim = context.isVoting()
                && signing.getEpoch() > 0
                && signing.getMode() == SigningState.Mode.SIGNING
                && lastHeader == null;
        if (lastHeader != null) {
            newestHeaders.put(context.getOwnIndex(), lastHeader);
        }
    }

    /** Skips the first pass if the previous epoch had finished one, so that the epoch's claim leaves at once. */
    public void inheritPermission(RecoveryProtocol previous) {
        leases.inheritLeases(previous.leases);
        // Peers forget an extension with its epoch.
        if (previous.hasPermission()
                && previous.claims.findRivalClaim() == null
                && !previous.passLifetime.wasLastPassSlow()
                && signing.getMode() == SigningState.Mode.SIGNING
                && !isContested) {
            startClaimPass(State.FINALIZING, finalClaims, graph.getStartRound());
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
        // The permitted unit crosses the slow link too, so the extension counts twice.
        long extensionMillis = 2L * request.extensionMillis();
        SigningProcess process = request.process();
        if (!peerClaims.acceptClaims(peer, request, () -> handleRequest(peer, request))
                || (process != null && !leases.tryGrantLease(peer, process, extensionMillis))) {
            return;
        }
        peerClaims.recordExtension(peer, extensionMillis);
        if (signing.getMode() == SigningState.Mode.SIGNING) {
            PeerNetwork network = context.ports().network();
            boolean hasFinalClaims = network.getPeerVersion(peer).supportsType(PeerMessage.Type.FINAL_CLAIM_REPLY);
            network.send(
                    peer,
                    new RecoveryReply(
                            request.nonce(),
                            newestHeaders.get(context.getOwnIndex()),
                            newestHeaders.get(peer),
                            peerClaims.findClaim(peer),
                            hasFinalClaims ? peerClaims.findFinalClaim(peer) : null));
        }
    }

    public void handleReply(int peer, RecoveryReply reply) {
        SignedHeader ownHeader = reply.requesterHeader();
        if (ownHeader != null) {
            observeHeader(ownHeader);
            if (ownHeader.getHeader().creator() == context.getOwnIndex()) {
                deliveredRounds.merge(peer, ownHeader.getHeader().round(), Math::max);
            }
        }
        latestReplies.put(peer, reply);
        claims.recordClaim(reply.claim());
        finalClaims.recordClaim(reply.finalClaim());
        checkRivalFinalClaim();
        checkRivalClaim();
        SignedHeader header = reply.senderHeader();
        UnitReference newest = header == null ? new UnitReference(peer, 0, Digest.ZERO) : header.getReference();
        if (state != State.PERMITTED && reply.nonce() == nonce && newest.creator() == peer) {
            replies.putIfAbsent(peer, newest);
        }
    }

    public void handlePeerConnected(int peer) {
        PeerVersion version = context.ports().network().getPeerVersion(peer);
        // A request that is queued before the version is known would name no process.
        if (state == State.PERMITTED
                || context.getNowMillis() < passStartMillis
                || replies.containsKey(peer)
                || version == PeerVersion.NOT_CONNECTED) {
            return;
        }
        boolean hasFinalClaims = version.supportsType(PeerMessage.Type.PERMISSION_REQUEST);
        boolean needsLease = hasFinalClaims && context.isVoting() && !signing.isRecovering() && !isContested;
        SigningClaim claim = previousFence >= 0 ? claims.findOwnClaim() : null;
        SigningClaim finalClaim = hasFinalClaims && state == State.FINALIZING ? finalClaims.findOwnClaim() : null;
        RecoveryReply latest = latestReplies.remove(peer);
        SigningClaim durable = findFinalClaimOfEpoch();
        // A peer may have missed the final claim, or lost it with its disk.
        if (needsLease
                && state == State.CONFIRMING
                && durable != null
                && (latest == null || durable.isAbove(latest.finalClaim()))) {
            finalClaim = durable;
            // The peer takes it only beside the first claim that it holds.
            claim = latest != null && Objects.equals(latest.claim(), claims.findOwnClaim()) ? latest.claim() : null;
        }
        context.ports()
                .network()
                .send(
                        peer,
                        new RecoveryRequest(
                                nonce,
                                claim,
                                passLifetime.getExtensionMillis(),
                                finalClaim,
                                needsLease ? leases.registerOwnProcess() : null));
    }

    /** Returns when to call it again. */
    public long runStep() {
        claims.pollSignature();
        finalClaims.pollSignature();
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
        checkRivalClaim();
        if (state == State.PERMITTED && context.getNowMillis() >= passStartMillis + RENEWAL_INTERVAL_MILLIS) {
            startPass(State.CONFIRMING, 0);
            sendRequestsIfDue();
        }
        if (!hasPermission()) {
            return false;
        }
        activeMillis = context.getNowMillis();
        claimLastUnitIfNeeded();
        return true;
    }

    /** Release 0.4.0 has made no final claim for a recovery or an epoch. One below the last unit shows no more than that unit. */
    private void claimLastUnitIfNeeded() {
        if (!hasClaimedLastUnit
                && signing.getLastHeader() != null
                && (signing.getEpoch() > 0 || signing.getFence() > 0)
                && findFinalClaimOfEpoch() == null) {
            hasClaimedLastUnit = true;
            finalClaims.createClaim(signing.getLastRound() - 1, () -> syncClaims(() -> {}));
        }
    }

    /** An earlier epoch may have had another key or index. */
    private @Nullable SigningClaim findFinalClaimOfEpoch() {
        SigningClaim claim = durableFinalClaim;
        return claim != null && claim.epoch() == signing.getEpoch() ? claim : null;
    }

    private void syncClaims(Runnable syncHandler) {
        SigningClaim stored = finalClaims.findOwnClaim();
        context.ports().store().requestSync(() -> {
            durableFinalClaim = stored;
            syncHandler.run();
        });
    }

    private boolean hasPermission() {
        return (state == State.PERMITTED || state == State.CONFIRMING)
                && context.getNowMillis() <= Math.min(permittedUntilMillis, activeMillis + MAX_SIGNING_PAUSE_MILLIS);
    }

    /** STARTING, RECOVERING or ACTIVE. */
    public CoreStatus.Phase getPhase() {
        if (signing.getMode() != SigningState.Mode.SIGNING) {
            return CoreStatus.Phase.RECOVERING;
        }
        // An epoch's claim takes one round trip, for which no submission is refused.
        return state == State.PERMITTED || state == State.CONFIRMING || (state == State.FINALIZING && !isContested)
                ? CoreStatus.Phase.ACTIVE
                : CoreStatus.Phase.STARTING;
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
        int requiredCount = context.cluster().getCommittee().getQuorumSize() - (signing.isRecovering() ? 0 : 1);
        boolean isFinalPass = state == State.FINALIZING;
        // These passes use only the own units that the replies show, so they need not wait for the repliers' units.
        Collection<UnitReference> counted = state == State.CONFIRMING || isFinalPass
                ? replies.values()
                : replies.values().stream().filter(this::isConfirmed).toList();
        if (counted.size() < requiredCount) {
            warnIfMarkBlocks(counted.size(), requiredCount);
            return;
        }
        if (state == State.CLAIMING) {
            startPass(State.COLLECTING, drawPassIntervalMillis());
            return;
        }
        state = State.PERMITTED;
        long lifetimeMillis = passLifetime.finishPass(context.getNowMillis() - passStartMillis);
        if (claims.findRivalClaim() == null) {
            permittedUntilMillis = passStartMillis + lifetimeMillis;
            activeMillis = context.getNowMillis();
        }
        if (signing.isRecovering() || isContested) {
            // The unconfirmed replies of a final pass may name any round.
            long highestRound = isFinalPass
                    ? finalFence - 1
                    : counted.stream().mapToLong(UnitReference::round).max().orElseThrow();
            finishRecoveryPass(highestRound, isFinalPass);
        } else if (needsEpochClaim && !isFinalPass) {
            startClaimPass(State.FINALIZING, finalClaims, graph.getStartRound());
        } else {
            needsEpochClaim = false;
        }
    }

    private void finishRecoveryPass(long highestRound, boolean isFinalPass) {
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
            // Peers keep only the highest final claim.
            if (!isFinalPass || finalClaims.findRivalClaim() != null) {
                finalFence = Math.max(fence, previousFence);
                if (context.isVoting()) {
                    finalFence = startClaimPass(State.FINALIZING, finalClaims, finalFence);
                    return;
                }
            }
            if (signing.isRecovering()) {
                signing.setFence(finalFence);
            }
            previousFence = -1;
            isContested = false;
            needsEpochClaim = false;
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
        previousFence = startClaimPass(State.CLAIMING, claims, fence);
    }

    /** Returns the round of the new claim. */
    private long startClaimPass(State claimState, SigningClaims claimsOfKind, long minRound) {
        startPass(claimState, 0);
        // No request leaves before the claim is durable.
        passStartMillis = Long.MAX_VALUE;
        long claimNonce = nonce;
        Runnable syncHandler = () -> {
            if (nonce == claimNonce) {
                startPass(claimState, 0);
            }
        };
        return claimsOfKind.createClaim(minRound, () -> syncClaims(syncHandler));
    }

    private long drawPassIntervalMillis() {
        return random.nextLong(MIN_PASS_INTERVAL_MILLIS, MAX_PASS_INTERVAL_MILLIS);
    }

    /**
     * No pass renews the permission beside a rival claim. The claimant's last pass begins after the present permission has ended.
     * So if q - 1 peers hold an own unit above the claim by then, an honest one shows it to the claimant, which yields.
     */
    private void checkRivalClaim() {
        SigningClaim rival = claims.findRivalClaim();
        if (rival == null || signing.isRecovering() || isContested) {
            return;
        }
        long holderCount = deliveredRounds.values().stream()
                .filter(round -> round > rival.round())
                .count();
        if (!hasPermission()) {
            LOGGER.warn(
                    "another process with this validator's keys has recovered up to round={}; this one first waits to see whether it signs",
                    rival.round());
            isContested = true;
            startPass(State.COLLECTING, 0);
        } else if (holderCount >= context.cluster().getCommittee().getQuorumSize() - 1) {
            claims.storeClaim(rival);
        }
    }

    private void checkRivalFinalClaim() {
        SigningClaim rival = finalClaims.findRivalClaim();
        if (rival != null
                && signing.isAboveOwnUnits(new SigningWitness.SignedRound(rival.epoch(), rival.round() + 1))) {
            LOGGER.warn(
                    "another process with this validator's keys may have signed above round={}, so this one recovers",
                    rival.round());
            restartRecovery();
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
