package org.nauset.validator.monitoring;

import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.sync.MaintenanceCheck;
import org.nauset.protocol.genesis.Genesis;

/** Progress of the consensus core, and the standing of each peer. */
public final class ConsensusMetrics {
    private final MetricRegistry metrics;
    private final Supplier<CoreStatus> status;

    private ConsensusMetrics(MetricRegistry metrics, Supplier<CoreStatus> status) {
        this.metrics = metrics;
        this.status = status;
    }

    public static void register(
            MetricRegistry metrics,
            Genesis genesis,
            int ownIndex,
            Supplier<CoreStatus> status,
            IntPredicate isConnected) {
        ConsensusMetrics consensusMetrics = new ConsensusMetrics(metrics, status);
        consensusMetrics.registerProgress();
        consensusMetrics.addGauge(
                "quorum_margin",
                "How many more validators can fail before ordering pauses; negative while it is paused.",
                current -> countContributors(current, index -> index == ownIndex || isConnected.test(index))
                        - genesis.getQuorumSize());
        IntStream.range(0, genesis.getValidatorCount())
                .filter(index -> index != ownIndex)
                .forEach(consensusMetrics::registerPeer);
        consensusMetrics.addGauge(
                "muted",
                "1 if this validator's keys have forked, so that its peers ignore it.",
                current -> current.mutedValidators().contains(ownIndex) ? 1 : 0);
        IntStream.range(0, genesis.getValidatorCount())
                .forEach(index -> metrics.addCounter(
                        "quorum_completions",
                        "Rounds in which this creator's unit was the last that the quorum needed.",
                        () -> status.get().quorumCompletionCounts().get(index),
                        "peer",
                        Integer.toString(index)));
    }

    private void registerProgress() {
        for (CoreStatus.Phase phase : CoreStatus.Phase.values()) {
            addGauge(
                    "phase",
                    "1 for the current phase.",
                    current -> current.phase() == phase ? 1 : 0,
                    "phase",
                    phase.name().toLowerCase(Locale.ROOT));
        }
        addGauge("last_signed_round", "The round of the newest own unit.", CoreStatus::lastSignedRound);
        addGauge("quorum_round", "The highest round with units from a quorum.", CoreStatus::quorumRound);
        addGauge("decided_height", "The highest block decided locally.", CoreStatus::decidedHeight);
        addGauge("certified_height", "The highest block with a checkpoint.", CoreStatus::certifiedHeight);
        addGauge("cluster_height", "A certified height that an honest peer has reported.", CoreStatus::clusterHeight);
        addGauge("next_position", "The number of final entries.", CoreStatus::nextPosition);
        addGauge(
                "missing_block_height",
                "The lowest block that backfill has yet to store, or 0.",
                CoreStatus::missingBlockHeight);
        addGauge(
                "missing_blocks",
                "Blocks that backfill has yet to fetch.",
                current -> current.backfill().missingHeights().countValues());
        addGauge(
                "unobtainable_blocks",
                "Missing blocks that no connected peer supplies.",
                current -> current.backfill().unobtainableHeights().countValues());
        addGauge(
                "signing_stopped",
                "1 if the cluster has advanced for 5 s without an own unit.",
                current -> current.maintenance().hasStoppedSigning() ? 1 : 0);
        addGauge(
                "checkpoint_age_seconds",
                "Time since the latest checkpoint.",
                current -> (double) current.millisSinceCheckpoint() / 1000);
        addGauge(
                "muted_validators",
                "Validators with a fork proof against them.",
                current -> current.mutedValidators().size());
        addGauge("retained_units", "Admitted units in memory.", CoreStatus::retainedUnitCount);
        addGauge("pending_unit_bytes", "Size of the units that wait for a parent.", CoreStatus::pendingBytes);
        metrics.addCounter(
                "fetch_requests",
                "Requests sent for missing units.",
                () -> status.get().fetchRequestCount());
        metrics.addCounter(
                "verified_signatures",
                "Gateway signatures checked in other validators' units.",
                () -> status.get().verifiedSignatureCount());
        metrics.addCounter(
                "coin_decisions",
                "Candidates decided with the coin.",
                () -> status.get().coinDecisionCount());
    }

    private void registerPeer(int peerIndex) {
        String[] labels = {"peer", Integer.toString(peerIndex)};
        addGauge(
                "peer_lag_rounds",
                "Rounds by which the peer's newest unit trails the quorum round.",
                current -> computeLagRounds(current, peerIndex),
                labels);
        addGauge(
                "peer_muted",
                "1 if the peer is a proven forker.",
                current -> current.mutedValidators().contains(peerIndex) ? 1 : 0,
                labels);
    }

    private void addGauge(String name, String description, ToDoubleFunction<CoreStatus> value, String... labels) {
        metrics.addGauge(name, description, () -> value.applyAsDouble(status.get()), labels);
    }

    private static long computeLagRounds(CoreStatus status, int validatorIndex) {
        return Math.max(0, status.quorumRound() - status.newestRounds().get(validatorIndex));
    }

    private static long countContributors(CoreStatus status, IntPredicate isReachable) {
        return IntStream.range(0, status.newestRounds().size())
                .filter(isReachable)
                .filter(index -> computeLagRounds(status, index) <= MaintenanceCheck.MAX_SIGNER_LAG_ROUNDS)
                .count();
    }
}
