package org.nauset.validator.monitoring;

import java.util.List;
import java.util.Locale;
import java.util.function.BiFunction;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.nauset.consensus.maintenance.MaintenanceCheck;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.RoundWait;
import org.nauset.metrics.MetricRegistry;
import org.nauset.protocol.genesis.Committee;
import org.nauset.validator.api.ServiceStatus;

/** Progress of the consensus core, and the standing of each peer. */
public final class ConsensusMetrics {
    private final MetricRegistry metrics;
    private final Supplier<ServiceStatus> status;

    private ConsensusMetrics(MetricRegistry metrics, Supplier<ServiceStatus> status) {
        this.metrics = metrics;
        this.status = status;
    }

    /** Returns what registers the series of one member. */
    public static IntConsumer register(
            MetricRegistry metrics, int ownIndex, Supplier<ServiceStatus> status, IntPredicate isConnected) {
        ConsensusMetrics consensusMetrics = new ConsensusMetrics(metrics, status);
        consensusMetrics.registerProgress();
        metrics.addGauge(
                "quorum_margin",
                "How many more validators can fail before ordering pauses; negative while it is paused.",
                () -> computeQuorumMargin(status.get(), ownIndex, isConnected));
        metrics.addGauge(
                "muted",
                "1 if this validator's keys have forked, so that its peers ignore it.",
                () -> status.get().listMutedMembers().contains(ownIndex) ? 1 : 0);
        return memberIndex -> {
            metrics.addCounter(
                    "quorum_completions",
                    "Rounds of this epoch in which this creator's unit was the last that the quorum needed. The"
                            + " highest rate shows who sets the pace.",
                    () -> consensusMetrics.computeForMember(
                            memberIndex,
                            (core, index) -> core.quorumCompletionCounts().get(index)),
                    "peer",
                    Integer.toString(memberIndex));
            if (memberIndex != ownIndex) {
                consensusMetrics.registerPeer(memberIndex);
            }
        };
    }

    /** The series that need no DAG. */
    static void registerChain(MetricRegistry metrics, Supplier<ServiceStatus> status) {
        new ConsensusMetrics(metrics, status).registerChain();
    }

    /** Passes the member's committee index to value. The member may have left since the scrape began. */
    private double computeForMember(int memberIndex, BiFunction<CoreStatus, Integer, Long> value) {
        ServiceStatus current = status.get();
        int committeeIndex = current.getCommittee().findCommitteeIndex(memberIndex);
        return committeeIndex < 0
                ? 0
                : value.apply(current.core(), committeeIndex).doubleValue();
    }

    private void registerChain() {
        for (CoreStatus.Phase phase : CoreStatus.Phase.values()) {
            addGauge(
                    "phase",
                    "1 for the current phase.",
                    current -> current.phase() == phase ? 1 : 0,
                    "phase",
                    phase.name().toLowerCase(Locale.ROOT));
        }
        addGauge("certified_height", "The highest block with a checkpoint.", CoreStatus::certifiedHeight);
        addGauge("cluster_height", "A certified height that an honest peer has reported.", CoreStatus::clusterHeight);
        addGauge("next_position", "The number of final entries.", CoreStatus::nextPosition);
        addGauge(
                "missing_block_height",
                "The lowest block that backfill has yet to store, whether or not a peer supplies it, or 0.",
                current -> Math.max(
                        0,
                        current.backfill()
                                .missingHeights()
                                .unite(current.backfill().unobtainableHeights())
                                .getFirst()));
        addGauge(
                "missing_blocks",
                "Blocks that backfill has yet to fetch.",
                current -> current.backfill().missingHeights().countValues());
        addGauge(
                "unobtainable_blocks",
                "Missing blocks that no connected peer supplies.",
                current -> current.backfill().unobtainableHeights().countValues());
        addGauge(
                "checkpoint_age_seconds",
                "Time since the latest checkpoint.",
                current -> (double) current.millisSinceCheckpoint() / 1000);
    }

    private void registerProgress() {
        registerChain();
        for (RoundWait reason : RoundWait.values()) {
            metrics.addCounter(
                    "round_wait_seconds",
                    "Time in this epoch for which the next own unit has waited: for a quorum of units, linkable"
                            + " parents, the round interval, signature checks, checkpoints, a pause at a limit, an HSM's"
                            + " signature, its predecessor's sync or the uplink.",
                    () -> status.get().core().roundWaitMillis().getOrDefault(reason, 0L) / 1000.0,
                    "reason",
                    reason.name().toLowerCase(Locale.ROOT));
        }
        addGauge("last_signed_round", "The round of the newest own unit.", CoreStatus::lastSignedRound);
        addGauge("quorum_round", "The highest round with units from a quorum.", CoreStatus::quorumRound);
        addGauge("decided_height", "The highest block decided locally.", CoreStatus::decidedHeight);
        addGauge(
                "signing_stopped",
                "1 if for 5 s an own unit has been due but not durable, or durable but not ordered with the others.",
                current -> current.maintenance().isContributing() ? 0 : 1);
        addGauge(
                "muted_validators",
                "Validators with a fork proof against them.",
                current -> current.mutedValidators().size());
        addGauge(
                "suspected_validators",
                "Validators with a recent unit that f + 1 others had to fetch.",
                CoreStatus::suspectedCreatorCount);
        addGauge(
                "uplink_bytes_per_second",
                "The configured uplink, or its estimate, which is a lower bound on a wide link.",
                current -> current.forwarding().uplinkBytesPerSecond());
        addGauge(
                "suspended_proxies",
                "Peers that get no forwarded envelopes after a timeout.",
                current -> current.forwarding().suspendedProxyCount());
        metrics.addCounter(
                "forwarded_bytes",
                "Accepted envelopes sent to proxies.",
                () -> status.get().core().forwarding().forwardedBytes());
        metrics.addCounter(
                "proxied_bytes",
                "Other validators' envelopes in own units.",
                () -> status.get().core().forwarding().proxiedBytes());
        metrics.addCounter(
                "forwarding_timeouts",
                "Forwarded batches that were not final in time.",
                () -> status.get().core().forwarding().timeoutCount());
        addGauge("retained_units", "Admitted units in memory.", CoreStatus::retainedUnitCount);
        addGauge("pending_unit_bytes", "Size of the units that wait for a parent.", CoreStatus::pendingBytes);
        metrics.addCounter(
                "fetch_requests",
                "Requests sent for missing units.",
                () -> status.get().core().fetchRequestCount());
        metrics.addCounter(
                "verified_signatures",
                "Gateway signatures checked in other validators' units.",
                () -> status.get().core().verifiedSignatureCount());
        metrics.addCounter(
                "coin_decisions",
                "Candidates decided with the coin.",
                () -> status.get().core().coinDecisionCount());
    }

    private void registerPeer(int peerIndex) {
        String[] labels = {"peer", Integer.toString(peerIndex)};
        metrics.addGauge(
                "peer_lag_rounds",
                "Rounds by which the peer's newest unit trails the quorum round.",
                () -> computeForMember(peerIndex, ConsensusMetrics::computeLagRounds),
                labels);
        metrics.addGauge(
                "peer_muted",
                "1 if the peer is a proven forker.",
                () -> status.get().listMutedMembers().contains(peerIndex) ? 1 : 0,
                labels);
    }

    private void addGauge(String name, String description, ToDoubleFunction<CoreStatus> value, String... labels) {
        metrics.addGauge(
                name, description, () -> value.applyAsDouble(status.get().core()), labels);
    }

    private static long computeLagRounds(CoreStatus status, int validatorIndex) {
        return Math.max(0, status.quorumRound() - status.newestRounds().get(validatorIndex));
    }

    private static int computeQuorumMargin(ServiceStatus status, int ownIndex, IntPredicate isConnected) {
        Committee committee = status.getCommittee();
        // The quorum round stops in a pause, so no validator lags behind it.
        boolean isPaused = status.core().millisSinceCheckpoint() > ServiceStatus.CHECKPOINT_TIMEOUT_MILLIS;
        List<Integer> stoppedMembers = isPaused ? status.listMembersWithoutNextUnit() : List.of();
        // A starting validator signs only after its peers have answered.
        boolean isStarting = status.core().phase() == CoreStatus.Phase.STARTING;
        IntPredicate isContributing = memberIndex -> memberIndex == ownIndex
                ? status.core().maintenance().isContributing() && (isStarting || !stoppedMembers.contains(memberIndex))
                : isConnected.test(memberIndex) && !stoppedMembers.contains(memberIndex);
        long contributorCount = IntStream.range(0, committee.getValidatorCount())
                .filter(index ->
                        isContributing.test(committee.members().get(index).memberIndex()))
                .filter(index -> computeLagRounds(status.core(), index) <= MaintenanceCheck.MAX_SIGNER_LAG_ROUNDS)
                .count();
        int margin = (int) contributorCount - committee.getQuorumSize();
        return isPaused ? Math.min(margin, -1) : margin;
    }
}
