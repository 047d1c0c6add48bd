package org.nauset.simulator.fault;

import java.util.List;
import java.util.function.Predicate;
import org.nauset.protocol.genesis.Committee;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.SimulationContext;

/** The period of a run in which faults occur. Every fault ends with it at the latest. */
final class FaultPeriod {
    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final long durationMicros;

    /** The period starts at time 0. */
    FaultPeriod(SimulatedCluster cluster, long durationMicros) {
        this.cluster = cluster;
        this.context = cluster.getContext();
        this.durationMicros = durationMicros;
    }

    /** Runs action after delayMicros, unless the period has ended by then. */
    void scheduleFault(long delayMicros, Runnable action) {
        if (context.getNowMicros() + delayMicros < durationMicros) {
            context.scheduler().scheduleAfter(delayMicros, action);
        }
    }

    /** A fault lasts from a fraction of a round to most of the period. */
    long drawDurationMicros() {
        return context.random().drawBoolean(0.2)
                ? context.random().nextLong(durationMicros)
                : context.random().drawLogUniform(2_000, durationMicros);
    }

    void scheduleRepair(Runnable repair) {
        scheduleRepair(drawDurationMicros(), repair);
    }

    void scheduleRepair(long delayMicros, Runnable repair) {
        context.scheduler().scheduleAt(Math.min(context.getNowMicros() + delayMicros, durationMicros), repair);
    }

    /** Draws one validator, f, f + 1, all, or any number. */
    List<SimulatedValidator> drawValidators() {
        int validatorCount = cluster.getValidators().size();
        int faultBound = cluster.getGenesis().getFaultBound();
        int count = context.random()
                .drawOneOf(
                        1,
                        1,
                        1,
                        faultBound,
                        faultBound,
                        faultBound + 1,
                        validatorCount,
                        context.random().nextInt(validatorCount) + 1);
        return context.random().drawSample(cluster.getValidators(), count);
    }

    /** True if no past, current or approved committee would then have more than f members that are faulty or absent. */
    boolean canBecomeFaulty(SimulatedValidator validator) {
        return cluster.getLedger()
                .getChanges()
                .streamCommittees()
                .allMatch(committee ->
                        isWithinFaultBound(committee, other -> other.isFaulty() || other.equals(validator)));
    }

    boolean isWithinFaultBound(Committee committee, Predicate<SimulatedValidator> isFaulty) {
        return committee.listRecipients().stream()
                        .map(member -> cluster.getValidators().get(member.memberIndex()))
                        .filter(isFaulty.negate())
                        .count()
                >= committee.getQuorumSize();
    }

    /** Excludes the spare machines. One that lost its disk would have to join again, with a new key. */
    List<SimulatedValidator> listMembers(Predicate<SimulatedValidator> filter) {
        int nextMemberIndex = cluster.getLedger().getChanges().getCommittee().nextMemberIndex();
        return cluster.listValidators(filter.and(validator -> validator.getIndex() < nextMemberIndex));
    }

    long getDurationMicros() {
        return durationMicros;
    }
}
