package org.nauset.simulator.fault;

import java.util.List;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;

/** Faults of processes, power and clocks. Any number of validators may have them at once. */
final class MachineFaults {
    private static final long MAX_CLOCK_SKEW_MILLIS = 86_400_000;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SeededRandom random;
    private final FaultPeriod period;

    MachineFaults(SimulatedCluster cluster, FaultPeriod period) {
        this.cluster = cluster;
        this.context = cluster.getContext();
        this.random = context.random();
        this.period = period;
    }

    void injectKills() {
        for (SimulatedValidator validator : period.drawValidators()) {
            context.recordEvent("kills", validator.getIndex());
            validator.beginOutage();
            period.scheduleRepair(validator::endOutage);
        }
    }

    void injectPauses() {
        for (SimulatedValidator validator : period.drawValidators()) {
            context.recordEvent("pauses", validator.getIndex());
            validator.changePauseCount(1);
            period.scheduleRepair(() -> validator.changePauseCount(-1));
        }
    }

    void injectPowerLoss() {
        period.drawValidators().forEach(validator -> cutPower(validator, period.drawDurationMicros()));
    }

    /** The outage is short, so that the validator returns while its last round is still open. */
    void injectPowerLossAfterUnit() {
        List<SimulatedValidator> validators = period.drawValidators();
        validators
                .getFirst()
                .setUnitTrigger(() -> period.scheduleFault(
                        random.drawLogUniform(1, 20_000),
                        () -> validators.forEach(
                                validator -> cutPower(validator, random.drawLogUniform(1_000, 300_000)))));
    }

    /** All validators lose power just after a step of a change of committee, about once per change. */
    void injectPowerLossInChange() {
        // Each validator writes and erases one dealing per dealer, and has about ten other steps.
        int validatorCount = cluster.getValidators().size();
        int[] remainingCount = {random.nextInt(validatorCount * (2 * validatorCount + 10))};
        cluster.setChangeStepListener(() -> {
            if (remainingCount[0]-- == 0) {
                period.scheduleFault(random.drawLogUniform(1, 20_000), () -> {
                    context.coverage().incrementCount("power_losses_in_changes");
                    cluster.getValidators()
                            .forEach(validator -> cutPower(validator, random.drawLogUniform(1_000, 300_000)));
                    injectPowerLossInChange();
                });
            }
        });
    }

    /** The second failure interrupts one of the first disk operations after the restart. */
    void injectPowerLossInRecovery() {
        for (SimulatedValidator validator : period.drawValidators()) {
            validator.beginOutage();
            if (random.nextBoolean()) {
                validator.getDisk().losePower();
            }
            validator.getDisk().schedulePowerLoss((int) random.drawLogUniform(1, 40));
            period.scheduleRepair(validator::endOutage);
        }
    }

    void injectFullDisks() {
        for (SimulatedValidator validator : period.drawValidators()) {
            context.recordEvent("full_disks", validator.getIndex());
            validator.getDisk().getData().setFull(true);
            period.scheduleRepair(() -> validator.getDisk().getData().setFull(false));
        }
    }

    void injectSlowDisks() {
        for (SimulatedValidator validator : period.drawValidators()) {
            context.recordEvent("slow_disks", validator.getIndex());
            validator.getDisk().getData().setExtraDelayMicros(random.drawLogUniform(20_000, 1_500_000));
            period.scheduleRepair(() -> validator.getDisk().getData().setExtraDelayMicros(0));
        }
    }

    void injectClockSkew() {
        for (SimulatedValidator validator : period.drawValidators()) {
            validator.setWallOffsetMillis(random.drawLogUniform(1, MAX_CLOCK_SKEW_MILLIS) * random.drawOneOf(-1, 1));
            period.scheduleRepair(() -> validator.setWallOffsetMillis(0));
        }
    }

    /** Stops up to count validators for the rest of the run, within the fault budget. */
    void stopValidatorsPermanently(int count) {
        List<SimulatedValidator> candidates = period.listMembers(validator -> !validator.isFaulty());
        int remainingCount = count;
        for (SimulatedValidator validator : random.drawSample(candidates, candidates.size())) {
            if (remainingCount > 0 && period.canBecomeFaulty(validator)) {
                remainingCount--;
                validator.stopValidatorPermanently();
            }
        }
    }

    private void cutPower(SimulatedValidator validator, long durationMicros) {
        context.recordEvent("power_losses", validator.getIndex());
        validator.beginOutage();
        validator.getDisk().losePower();
        period.scheduleRepair(durationMicros, validator::endOutage);
    }
}
