package org.nauset.simulator.cluster;

import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.AlertCertificate;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.ForkProofMessage;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.PipelinedHeader;
import org.nauset.consensus.message.PipelinedPayload;
import org.nauset.consensus.message.RecoveryReply;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.StagingDemand;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.CoreTracer;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.consensus.port.ForwardingPeerNetwork;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.consensus.staging.StagingLimits;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.simulator.check.EpochCheckers;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SimulationContext;
import org.nauset.validator.submission.SubmissionStatistics;

/** Checks everything that one process outputs, and its status after every step. */
final class ProcessMonitor {
    /** The rounds above the certified height plus gc_depth that the core admits while a vote is open. */
    private static final int MAX_UNDECIDED_ROUNDS = 256;
    /** The core's limit for all peers together, while it is behind. */
    private static final long MAX_PENDING_BYTES = 320L << 20;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SimulatedValidator validator;
    private final int index;
    private EpochCheckers checkers;

    /** -1 outside the committee. */
    private int committeeIndex;
    /** Own units up to this round are an earlier process's. The start has synced them, but damage may delay their admission. */
    private long inheritedRound;

    private long maxRetainedUnitCount;
    private @Nullable CoreStatus status;
    private @Nullable LiarPayloadMonitor payloadMonitor;
    private final NavigableMap<Long, Bytes> stagedPayloads = new TreeMap<>();
    private Bytes pipelinedPayload = Bytes.EMPTY;
    private long replayedOwnRound;
    private long reportedHeight;

    ProcessMonitor(SimulatedCluster cluster, SimulatedValidator validator) {
        this.cluster = cluster;
        this.context = cluster.context;
        this.validator = validator;
        index = validator.getIndex();
        checkers = cluster.getCheckers(cluster.keys.clusterContext().getEpoch());
    }

    void enterEpoch(Epoch epoch) {
        context.traceEvent(() -> "v" + index + " enters epoch=" + epoch.getNumber());
        checkers = cluster.getCheckers(epoch);
        committeeIndex = epoch.committee().findCommitteeIndex(index);
        replayedOwnRound = 0;
        inheritedRound = 0;
        long validatorCount = epoch.committee().getValidatorCount();
        long liarCount = cluster.listValidators(peer -> !peer.isHonest()).size();
        // Alerts bound the variants of a forker's unit to one per validator.
        maxRetainedUnitCount = (2L * cluster.getGenesis().parameters().gcDepth() + MAX_UNDECIDED_ROUNDS)
                * validatorCount
                * (1 + liarCount);
    }

    static String describeMessage(PeerMessage message) {
        return switch (message) {
            case UnitMessage(List<Digest> unusedDigests, Unit unit) ->
                "UNIT %s strong=%s weak=%s"
                        .formatted(
                                unit.getReference(),
                                unit.getHeader().strongParentCreators(),
                                unit.getHeader().weakParents());
            case StagedPayload staged ->
                "STAGED_PAYLOAD creator=" + staged.creator() + " round=" + staged.round() + " bytes="
                        + staged.payload().getLength();
            case StagedUnit staged ->
                "STAGED_UNIT " + staged.header().getReference() + " stagedRound="
                        + staged.key().round();
            case PipelinedPayload(Bytes payload) -> "PIPELINED_PAYLOAD bytes=" + payload.getLength();
            case BlockReply reply ->
                "BLOCK_REPLY heights="
                        + reply.parts().stream()
                                .map(part -> part.checkpoint().header().height())
                                .toList();
            default -> message.toString();
        };
    }

    /** For the core of the current epoch. */
    CoreTracer createTracer() {
        payloadMonitor = new LiarPayloadMonitor(cluster, index, checkers, this::findStatus);
        return payloadMonitor;
    }

    @Nullable
    CoreStatus findStatus() {
        return status;
    }

    PeerNetwork observeNetwork(PeerNetwork network) {
        return !validator.isHonest()
                ? new FalseHistoryNetwork(network)
                : new ForwardingPeerNetwork(network) {
                    @Override
                    public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
                        checkSentMessage(message);
                        super.sendEncoded(peerIndex, message, encoded);
                    }

                    @Override
                    public void broadcast(PeerMessage message) {
                        checkSentMessage(message);
                        super.broadcast(message);
                    }

                    @Override
                    public void multicast(BitSet peerIndexes, PeerMessage message) {
                        checkSentMessage(message);
                        network.multicast(peerIndexes, message);
                    }

                    @Override
                    public void mutePeer(int peerIndex, ForkProofMessage proof) {
                        int memberIndex =
                                checkers.committee().members().get(peerIndex).memberIndex();
                        checkCondition(
                                !cluster.isHonest(memberIndex),
                                "no_honest_muting",
                                () -> "muted validator=" + memberIndex);
                        context.recordEvent("mutings", index);
                        super.mutePeer(peerIndex, proof);
                    }
                };
    }

    void handleCertifiedBlock(CertifiedBlock block) {
        long height = block.getHeight();
        context.traceEvent(() -> "v" + index + " certified height=" + height);
        checkCondition(height > reportedHeight, "ascending_heights", () -> "reported height=" + height + " again");
        if (height > reportedHeight + 1) {
            context.recordEvent("snapshot_installs", index);
        }
        reportedHeight = height;
        cluster.ledger.checkReportedBlock(index, block);
        if (!block.records().isEmpty()) {
            cluster.reportChangeStep();
        }
        checkers.blockTime().checkBlock(block);
        if (validator.isHonest()) {
            checkSkippedBlocks(height - 1);
            cluster.ledger.recordHonestBlock(height);
            validator.getDisk().recordStoredBlock(height);
        }
    }

    void checkOutcome(Envelope envelope, EnvelopeOutcome outcome) {
        if (!validator.isHonest()) {
            return;
        }
        context.coverage().incrementCount("outcome_" + outcome.name().toLowerCase(Locale.ROOT));
        // The block itself is reported in the same step, possibly after this call.
        context.scheduler()
                .scheduleAfter(
                        0,
                        () -> checkCondition(
                                (outcome != EnvelopeOutcome.BAD_SIGNATURE || mayHaveObsoleteKey(envelope))
                                        && (outcome != EnvelopeOutcome.FINAL || cluster.ledger.isSettled(envelope)),
                                "true_outcome",
                                () -> "reported outcome=" + outcome + " for firstSequence="
                                        + envelope.getFirstSequence()));
    }

    void recordStart(CoreStatus startStatus) {
        replayedOwnRound = committeeIndex < 0 ? 0 : startStatus.newestRounds().get(committeeIndex);
        inheritedRound = startStatus.lastSignedRound();
        reportedHeight = startStatus.certifiedHeight();
        validator.getDisk().recordStart(reportedHeight);
        checkCondition(
                reportedHeight >= validator.claimedSnapshotHeight
                        || validator.getDisk().isCorrupted(),
                "durable_snapshot",
                () -> "restarted at height=" + reportedHeight + " after claiming snapshotHeight="
                        + validator.claimedSnapshotHeight);
    }

    void checkStep(CoreStatus newStatus) {
        CoreStatus previous = status;
        status = newStatus;
        if (previous == null || previous.phase() != newStatus.phase()) {
            context.traceEvent(() -> "v" + index + " " + newStatus);
            context.coverage()
                    .incrementCount("phase_" + newStatus.phase().name().toLowerCase(Locale.ROOT));
            if (previous != null && previous.phase() == CoreStatus.Phase.RECOVERING) {
                context.recordEvent("fences", index);
            }
        }
        if (validator.isHonest()) {
            checkSkippedBlocks(newStatus.certifiedHeight());
        }
        if (validator.isHonest() && committeeIndex >= 0) {
            // A recovering validator creates no unit, so an own one that it admits is from its synced log or from a
            // peer.
            if (newStatus.phase() == CoreStatus.Phase.RECOVERING) {
                long ownRound = Math.max(
                        newStatus.lastSignedRound(), newStatus.newestRounds().get(committeeIndex));
                inheritedRound = Math.max(inheritedRound, ownRound);
            }
            // An own unit is broadcast in the step in which it becomes durable.
            long durableRound = Math.max(
                    Math.max(replayedOwnRound, inheritedRound),
                    checkers.signing().getHighestSentRound(committeeIndex));
            checkCondition(
                    newStatus.newestRounds().get(committeeIndex) <= durableRound,
                    "durable_admission",
                    () -> "admitted an own unit above durableRound=" + durableRound);
            checkCondition(
                    newStatus.retainedUnitCount() <= maxRetainedUnitCount
                            && newStatus.pendingBytes() <= MAX_PENDING_BYTES,
                    "bounded_memory",
                    () -> "exceeds maxRetainedUnitCount=" + maxRetainedUnitCount + " or maxPendingBytes="
                            + MAX_PENDING_BYTES);
        }
    }

    void recordEnd(SubmissionStatistics statistics) {
        if (status != null && validator.isHonest()) {
            context.coverage().addCount("coin_decisions", status.coinDecisionCount());
            context.coverage().addCount("forwarded_bytes", status.forwarding().forwardedBytes());
            context.coverage().addCount("proxied_bytes", status.forwarding().proxiedBytes());
            context.coverage()
                    .addCount("forwarding_timeouts", status.forwarding().timeoutCount());
            context.coverage().addCount("fetch_requests", status.fetchRequestCount());
            context.coverage().addCount("requeued_envelopes", statistics.requeuedCount());
        }
    }

    private boolean mayHaveObsoleteKey(Envelope envelope) {
        return envelope.getKind().isSignedByMember()
                && cluster.ledger.getChanges().hasLostMemberKey(envelope.decodeSigningMember());
    }

    /** By induction, some honest validator has stored each block up to the honest height. */
    private void checkSkippedBlocks(long passedHeight) {
        checkCondition(
                passedHeight <= cluster.ledger.getHonestHeight(),
                "stored_before_skipped",
                () -> "passed height=" + passedHeight + " but honest validators have stored only height="
                        + cluster.ledger.getHonestHeight());
    }

    private int countCorrectPeers(long sinceMicros) {
        return (int) checkers.committee().members().stream()
                .map(member -> cluster.getValidators().get(member.memberIndex()))
                .filter(peer -> peer.isHonest()
                        && peer.getSkewEndMicros() < Math.max(0, sinceMicros)
                        && cluster.network.isConnectedSince(index, peer.getIndex(), sinceMicros))
                .count();
    }

    private void checkSentMessage(PeerMessage message) {
        switch (message) {
            case UnitMessage unitMessage -> {
                if (checkSentHeader(unitMessage.unit().signedHeader())) {
                    checkSignatures(unitMessage.unit());
                }
                if (unitMessage.unit().getHeader().creator() == committeeIndex) {
                    checkers.blockTime()
                            .recordUnit(unitMessage.unit(), validator.getSkewEndMicros(), this::countCorrectPeers);
                }
            }
            case PipelinedPayload(Bytes payload) -> pipelinedPayload = payload;
            case PipelinedHeader(SignedHeader header) -> {
                context.coverage().incrementCount("pipelined_units");
                checkSentMessage(new UnitMessage(List.of(), new Unit(header, pipelinedPayload)));
            }
            case StagedPayload staged
            when staged.creator() == committeeIndex -> {
                stagedPayloads.put(staged.round(), staged.payload());
                stagedPayloads
                        .headMap(stagedPayloads.lastKey() - 2L * StagingLimits.MAX_AGE_ROUNDS)
                        .clear();
            }
            case StagedPayload _ -> context.coverage().incrementCount("relayed_payloads");
            case StagedUnit staged -> checkStagedUnit(staged);
            case PayloadVotes(List<PayloadVotes.Vote> votes) -> {
                checkers.votes().checkVotes(committeeIndex, votes);
                if (votes.stream().anyMatch(vote -> vote.hasFlag(PayloadVotes.UNIT))) {
                    context.coverage().incrementCount("unit_votes");
                }
            }
            case StagingDemand demand -> {
                context.coverage().incrementCount("staging_demands");
                Objects.requireNonNull(payloadMonitor).recordDemand(demand);
            }
            case RecoveryReply reply -> checkSentHeader(reply.senderHeader());
            case CheckpointShare share ->
                cluster.ledger.checkShare(index, checkers.committee().epoch(), share.height(), share.headerDigest());
            case PeerStatus sent -> validator.claimedSnapshotHeight = sent.snapshotHeight();
            case AlertCertificate unusedCertificate -> context.coverage().incrementCount("alert_certificates");
            case BlockRequest request ->
                context.coverage()
                        .incrementCount(request.firstEntryIndex() > 0 ? "partial_block_requests" : "block_requests");
            default -> {}
        }
    }

    /** An own unit's broadcast is checked with its payload. */
    private void checkStagedUnit(StagedUnit staged) {
        Bytes payload = stagedPayloads.get(staged.key().round());
        if (staged.key().creator() != committeeIndex
                || payload == null
                || !staged.strongParentDigests().isEmpty()) {
            checkSentHeader(staged.header());
            return;
        }
        context.coverage().incrementCount("staged_units");
        checkSentMessage(new UnitMessage(
                List.of(), new Unit(staged.header(), UnitPayload.replaceClockLead(payload, staged.clockLeadMillis()))));
    }

    private void checkSignatures(Unit unit) {
        Committee committee = checkers.committee();
        for (Envelope envelope :
                UnitPayload.parseEnvelopes(unit.payload(), committee.parameters(), committee.protocolVersion())) {
            checkCondition(
                    cluster.ledger.isValidlySigned(envelope, committee),
                    "valid_signatures",
                    () -> "included a badly signed envelope of kind=" + envelope.getKind() + " in unit="
                            + unit.getReference());
        }
    }

    /** Returns true for an own header that this validator has not sent before. */
    private boolean checkSentHeader(@Nullable SignedHeader header) {
        if (header != null
                && header.getReference().creator() == committeeIndex
                && checkers.signing().checkSentUnit(header)) {
            validator.highestSentRound =
                    Math.max(validator.highestSentRound, header.getReference().round());
            context.traceEvent(() -> "v" + index + " sends " + header.getReference());
            if (header.getReference().round() > replayedOwnRound) {
                validator.handleNewUnit();
            }
            return true;
        }
        return false;
    }

    private void checkCondition(boolean condition, String invariant, Supplier<String> detail) {
        if (!condition) {
            throw new InvariantViolation(invariant, "validator=" + index + " " + detail.get() + "; " + status);
        }
    }
}
