package org.nauset.simulator;

import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.simulator.check.ChangeChecker;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedProcess;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.InvariantViolation;

/** Checks that changes of the committee end once the faults have, and that every honest validator takes its new role. */
final class ChangeProgress {
    private static final long POLL_INTERVAL_MICROS = 100_000;

    /** For one change, which may be cancelled several times. */
    private static final long TIMEOUT_MICROS = 180 * EventScheduler.MICROS_PER_SECOND;

    private ChangeProgress() {}

    static void waitForEpoch(SimulatedCluster cluster, int lastEpoch) {
        ChangeChecker changes = cluster.getLedger().getChanges();
        EventScheduler scheduler = cluster.getContext().scheduler();
        for (int epoch = 1; epoch <= lastEpoch; epoch++) {
            long deadlineMicros = scheduler.getNowMicros() + TIMEOUT_MICROS;
            while (changes.getCommittee().epoch() < epoch) {
                if (scheduler.getNowMicros() >= deadlineMicros) {
                    throw new InvariantViolation(
                            "progress_change",
                            "epoch=%s has not started; phase=%s%s"
                                    .formatted(
                                            epoch,
                                            changes.getChange().phase(),
                                            cluster.getValidators().stream()
                                                    .map(ChangeProgress::describeValidator)
                                                    .collect(Collectors.joining())));
                }
                scheduler.runFor(POLL_INTERVAL_MICROS);
            }
        }
    }

    static @Nullable InvariantViolation findUnmetCondition(SimulatedCluster cluster, long targetHeight) {
        ChangeChecker changes = cluster.getLedger().getChanges();
        for (SimulatedValidator validator : cluster.listValidators(SimulatedValidator::isExpectedToProgress)) {
            String invariant =
                    changes.getCommittee().epoch() == 0 ? null : findUnmetInvariant(validator, changes, targetHeight);
            if (invariant != null) {
                return new InvariantViolation(invariant, "targetHeight=" + targetHeight + describeValidator(validator));
            }
        }
        return cluster.getLedger().hasPendingRevocation()
                ? new InvariantViolation("progress_revocation", "a removed member has an enrolled client")
                : null;
    }

    private static @Nullable String findUnmetInvariant(
            SimulatedValidator validator, ChangeChecker changes, long targetHeight) {
        SimulatedProcess process = validator.findProcess();
        CoreStatus status = process == null ? null : process.findStatus();
        if (process == null || status == null) {
            return "progress_active";
        }
        Committee committee = changes.getCommittee();
        EpochStatus epochStatus = process.getEpochStatus();
        Member member = committee.findMember(validator.getIndex());
        if (member == null) {
            // Peers refuse a validator that an earlier change has removed, so it may never learn of that.
            return changes.hasJustLeft(validator.getIndex()) && epochStatus.role() != EpochStatus.Role.RETIRED
                    ? "progress_retirement"
                    : null;
        }
        if (epochStatus.epoch().getNumber() == committee.epoch()
                && !member.isAbsent()
                && epochStatus.role() != EpochStatus.Role.VOTING) {
            return "progress_shares";
        }
        if (status.certifiedHeight() < targetHeight) {
            return "progress_height";
        }
        return validator.getSecretStore().listNames().stream()
                        .anyMatch(name -> isObsoleteSecret(name, changes.getEpochs()))
                ? "progress_erasure"
                : null;
    }

    /** Only shares may remain, and only those of epochs with the newest keys. */
    private static boolean isObsoleteSecret(String name, EpochChain epochs) {
        return name.startsWith("epoch-")
                && !(name.endsWith("-shares")
                        && epochs.getEpochs().stream()
                                .anyMatch(epoch ->
                                        epoch.keys().equals(epochs.getNewest().keys())
                                                && name.startsWith("epoch-" + epoch.getNumber() + "-")));
    }

    private static String describeValidator(SimulatedValidator validator) {
        SimulatedProcess process = validator.findProcess();
        String prefix = "\n  validator=" + validator.getIndex() + " isFaulty=" + validator.isFaulty();
        if (process == null || process.findStatus() == null) {
            return prefix + " is down";
        }
        ChangeStatus change = process.getChangeStatus();
        return "%s epoch=%s role=%s missingAcknowledgements=%s missingReadyMembers=%s obstacle=%s %s"
                .formatted(
                        prefix,
                        change.epoch(),
                        process.getEpochStatus().role(),
                        change.missingAcknowledgements(),
                        change.missingReadyMembers(),
                        change.obstacle(),
                        process.findStatus());
    }
}
