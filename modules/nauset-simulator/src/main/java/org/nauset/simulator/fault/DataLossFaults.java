package org.nauset.simulator.fault;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.simulator.check.ChangeChecker;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedProcess;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.SimulationContext;

/** Faults that lose synced data. Each needs room in the fault budget, unless no change can count on its validator. */
final class DataLossFaults {
    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final FaultPeriod period;
    /** Until it signs again, it depends on its peers' disks to detect its rollback. */
    private @Nullable SimulatedValidator unmarkedValidator;

    DataLossFaults(SimulatedCluster cluster, FaultPeriod period) {
        this.cluster = cluster;
        this.context = cluster.getContext();
        this.period = period;
    }

    void injectWipe(SimulatedValidator validator) {
        if (canLoseData(validator)) {
            replaceDisk(validator, "wipes", validator.getDisk()::wipeDisk);
        }
    }

    /** Half of the wipes follow a new unit at once, while few peers hold it. */
    void injectWipe() {
        SimulatedValidator validator = drawValidator();
        Runnable wipe = () -> injectWipe(validator);
        if (context.random().nextBoolean()) {
            wipe.run();
        } else {
            validator.setUnitTrigger(() -> period.scheduleFault(context.random().drawLogUniform(1, 50_000), wipe));
        }
    }

    /** Copies the key directory now, and later gives the validator that copy and an empty data directory. */
    void injectMachineLoss() {
        SimulatedValidator validator = drawValidator();
        Runnable restoreKeys = validator.createKeyBackup();
        period.scheduleFault(period.drawDurationMicros(), () -> {
            if (canLoseData(validator)) {
                replaceDisk(validator, "machine_losses", () -> {
                    validator.getDisk().wipeDisk();
                    restoreKeys.run();
                });
            }
        });
    }

    /** Takes a backup now and restores it later. The operator omits the mark only where the key directory or peers must reveal it. */
    void injectRollback() {
        SimulatedValidator validator = drawValidator();
        SimulatedProcess process = validator.findProcess();
        CoreStatus status = process == null ? null : process.findStatus();
        if (process == null || status == null || validator.isFaulty()) {
            return;
        }
        Runnable restore = validator.getDisk().createBackup();
        int backupEpoch = process.getEpochStatus().epoch().getNumber();
        period.scheduleFault(period.drawDurationMicros(), () -> {
            if (!canLoseData(validator)) {
                return;
            }
            // Any q - 1 repliers include one of f + 1 holders.
            // They show only the units of their epoch.
            ChangeChecker changes = cluster.getLedger().getChanges();
            int committeeIndex = changes.getCommittee().findCommitteeIndex(validator.getIndex());
            long holderCount = changes.getCommittee().epoch() != backupEpoch || committeeIndex < 0
                    ? 0
                    : cluster.getCheckers(changes.getEpochs().getNewest())
                            .signing()
                            .countHolders(committeeIndex, status.lastSignedRound());
            boolean isDetectable = holderCount > changes.getCommittee().getFaultBound()
                    && cluster.listValidators(peer -> peer.getDisk().isCorrupted())
                            .isEmpty();
            if (isDetectable && context.random().drawBoolean(0.5)) {
                unmarkedValidator = validator;
                replaceDisk(validator, "unmarked_machine_rollbacks", () -> {
                    restore.run();
                    validator.getWitness().eraseRound();
                });
            } else if (!validator.hasStaleDisk() && context.random().nextBoolean()) {
                replaceDisk(validator, "unmarked_rollbacks", restore);
            } else {
                replaceDisk(validator, "marked_rollbacks", () -> {
                    restore.run();
                    validator.getWitness().eraseRound();
                    validator.getDisk().markRecovering();
                });
            }
        });
    }

    /** The validator counts as faulty until it has found the damage and recovered, or to the end of the run. */
    void injectFlippedByte() {
        SimulatedValidator validator = drawValidator();
        if (canLoseData(validator)) {
            context.recordEvent("flipped_bytes", validator.getIndex());
            validator.getDisk().flipByte();
            if (context.random().nextBoolean()) {
                validator.beginOutage();
                period.scheduleRepair(validator::endOutage);
            }
        }
    }

    private void replaceDisk(SimulatedValidator validator, String eventName, Runnable replacement) {
        context.recordEvent(eventName, validator.getIndex());
        validator.beginOutage();
        replacement.run();
        validator.recordDiskLoss();
        period.scheduleRepair(validator::endOutage);
    }

    private SimulatedValidator drawValidator() {
        return context.random().drawElement(period.listMembers(SimulatedValidator::isExpectedToProgress));
    }

    private boolean canLoseData(SimulatedValidator validator) {
        return (validator.needsRecovery() || validator.isFaultyDespiteRecovery() || period.canBecomeFaulty(validator))
                && (unmarkedValidator == null || !unmarkedValidator.hasStaleDisk());
    }
}
