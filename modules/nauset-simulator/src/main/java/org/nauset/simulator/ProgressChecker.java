package org.nauset.simulator;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.genesis.Committee;
import org.nauset.simulator.check.ArchiveChecker;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedProcess;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.cluster.ValidatorDisk;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.workload.Workload;

/** Checks that a cluster recovers completely once its faults have ended. */
final class ProgressChecker {
    private static final long POLL_INTERVAL_MICROS = 100_000;
    /** Each check reads every file. */
    private static final long HISTORY_POLL_INTERVAL_MICROS = 2_000_000;
    /** Many times the longest chain of the core's retry timeouts. */
    private static final long TIMEOUT_MICROS = 120 * EventScheduler.MICROS_PER_SECOND;
    /** New blocks that every validator must certify, so that a cluster that has only caught up does not pass. */
    private static final int NEW_BLOCK_COUNT = 5;

    /** While all validators are active, a waiting gateway gets an outcome within this many rounds or this time. */
    private static final int MAX_OUTCOME_ROUNDS = 40;

    private static final long MAX_OUTCOME_MICROS = 20 * EventScheduler.MICROS_PER_SECOND;

    private final SimulatedCluster cluster;
    private final Workload workload;
    private final List<SimulatedValidator> validators;
    private final long targetHeight;
    private final long[] startRounds;
    /** When the chain reached each height, since all validators have been active. */
    private final NavigableMap<Long, Long> heightMicros = new TreeMap<>();

    ProgressChecker(SimulatedCluster cluster, Workload workload) {
        this.cluster = cluster;
        this.workload = workload;
        Committee committee = cluster.getLedger().getChanges().getCommittee();
        validators = cluster.listValidators(
                validator -> validator.isExpectedToProgress() && committee.findRecipient(validator.getIndex()) != null);
        targetHeight = cluster.getLedger().getReportedHeight() + NEW_BLOCK_COUNT;
        startRounds = cluster.getValidators().stream()
                .mapToLong(SimulatedValidator::getHighestSentRound)
                .toArray();
    }

    /** Runs the cluster until it has recovered and repaired its history, then compares that with the agreed chain. */
    void waitUntilRecovered() {
        do {
            waitUntilMet(this::findUnmetCondition, POLL_INTERVAL_MICROS);
            waitUntilMet(this::checkHistory, HISTORY_POLL_INTERVAL_MICROS);
            // Reading a corrupted log stops its validator, which then has to recover from a wipe.
        } while (findUnmetCondition() != null);
    }

    private void waitUntilMet(Supplier<@Nullable InvariantViolation> check, long intervalMicros) {
        EventScheduler scheduler = cluster.getContext().scheduler();
        long deadlineMicros = scheduler.getNowMicros() + TIMEOUT_MICROS;
        for (InvariantViolation unmet; (unmet = check.get()) != null; ) {
            if (scheduler.getNowMicros() >= deadlineMicros) {
                cluster.getValidators()
                        .forEach(validator -> cluster.getContext()
                                .traceEvent(() -> "v" + validator.getIndex() + " isFaulty=" + validator.isFaulty() + " "
                                        + findStatus(validator)));
                throw unmet;
            }
            checkGateways(scheduler.getNowMicros());
            scheduler.runFor(intervalMicros);
        }
    }

    private void checkGateways(long nowMicros) {
        if (validators.stream()
                .map(ProgressChecker::findStatus)
                .anyMatch(status -> status == null || status.phase() != CoreStatus.Phase.ACTIVE)) {
            heightMicros.clear();
        }
        long height = cluster.getLedger().getReportedHeight();
        heightMicros.putIfAbsent(height, nowMicros);
        Map.Entry<Long, Long> start = heightMicros.floorEntry(height - MAX_OUTCOME_ROUNDS);
        String waiting = start == null || nowMicros - heightMicros.firstEntry().getValue() < MAX_OUTCOME_MICROS
                ? null
                : workload.findWaitingGateway(Math.min(start.getValue(), nowMicros - MAX_OUTCOME_MICROS));
        if (waiting != null) {
            throw new InvariantViolation("progress_gateway", waiting);
        }
    }

    /** Returns what has yet to be repaired, or checks the served blocks if nothing has. */
    private @Nullable InvariantViolation checkHistory() {
        if (validators.stream().anyMatch(validator -> findStatus(validator) == null)) {
            return findUnmetCondition();
        }
        List<ArchiveChecker.Holder> holders =
                validators.stream().map(ProgressChecker::inspectValidator).toList();
        Stream<ArchiveChecker.Holder> departedHolders = cluster
                .listValidators(validator -> validator.isExpectedToProgress()
                        && findStatus(validator) != null
                        && cluster.getLedger().getChanges().hasJustLeft(validator.getIndex()))
                .stream()
                .map(ProgressChecker::inspectValidator);
        ArchiveChecker checker = new ArchiveChecker(
                Stream.concat(holders.stream(), departedHolders).toList(), targetHeight - NEW_BLOCK_COUNT);
        InvariantViolation unmet = Stream.concat(
                        holders.stream().map(checker::findLackingBlocks),
                        validators.stream()
                                .map(validator ->
                                        BucketChecker.findUnmetCondition(validator, targetHeight - NEW_BLOCK_COUNT)))
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
        for (int index = 0; unmet == null && index < holders.size(); index++) {
            ArchiveChecker.Holder holder = holders.get(index);
            // A lookup may write an index. A machine that lost power in it would give no answer, not a miss.
            validators.get(index).getDisk().cancelPowerLoss();
            getProcess(validators.get(index)).runAction(() -> checker.checkServedBlocks(cluster.getLedger(), holder));
        }
        return unmet;
    }

    private static ArchiveChecker.Holder inspectValidator(SimulatedValidator validator) {
        ValidatorDisk disk = validator.getDisk();
        return new ArchiveChecker.Holder(
                disk.getSettings(),
                getProcess(validator).getArchive(),
                disk.getData().readIntactHeights(),
                disk.readPrimaryArchiveHeights(),
                disk.getKeptHeights().unite(disk.readBucketHeights()));
    }

    private @Nullable InvariantViolation findUnmetCondition() {
        InvariantViolation unmet = ChangeProgress.findUnmetCondition(cluster, targetHeight);
        if (unmet != null) {
            return unmet;
        }
        Set<Integer> mutedValidators = new TreeSet<>(cluster.getLedger().getOrderedForkers());
        validators.stream()
                .map(ProgressChecker::findStatus)
                .filter(Objects::nonNull)
                .forEach(status -> mutedValidators.addAll(status.mutedValidators()));
        for (SimulatedValidator validator : validators) {
            String invariant = findUnmetInvariant(validator, mutedValidators);
            if (invariant != null) {
                return new InvariantViolation(
                        invariant,
                        "validator=%s, targetHeight=%s, status=%s"
                                .formatted(validator.getIndex(), targetHeight, findStatus(validator)));
            }
        }
        int unsettledCount = workload.countUnsettled();
        return unsettledCount == 0
                ? null
                : new InvariantViolation("progress_finality", "unsettledCount=" + unsettledCount);
    }

    private @Nullable String findUnmetInvariant(SimulatedValidator validator, Set<Integer> mutedValidators) {
        CoreStatus status = findStatus(validator);
        if (status == null || status.phase() != CoreStatus.Phase.ACTIVE) {
            return "progress_active";
        }
        if (status.certifiedHeight() < targetHeight) {
            return "progress_height";
        }
        if (validator.hasStaleDisk() || validator.getHighestSentRound() <= startRounds[validator.getIndex()]) {
            return "progress_signing";
        }
        if (status.missingBlockHeight() != 0) {
            return "progress_backfill";
        }
        if (!status.mutedValidators().containsAll(mutedValidators)) {
            return "progress_muting";
        }
        return getProcess(validator).getQueueStatistics().outstandingCount() > 0 ? "progress_outcomes" : null;
    }

    private static SimulatedProcess getProcess(SimulatedValidator validator) {
        return Objects.requireNonNull(validator.findProcess());
    }

    private static @Nullable CoreStatus findStatus(SimulatedValidator validator) {
        SimulatedProcess process = validator.findProcess();
        return process == null ? null : process.findStatus();
    }
}
