package org.nauset.simulator.fault;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.protocol.control.ChangeState;
import org.nauset.protocol.control.StartRecord;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.simulator.check.ChangeChecker;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedProcess;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;

/** The faults and the operators' actions around the end of an epoch. */
final class BoundaryFaults {
    private static final long POLL_INTERVAL_MICROS = 20_000;

    private final SimulatedCluster cluster;
    private final SimulationContext context;
    private final SeededRandom random;
    private final FaultPeriod period;
    private final DataLossFaults dataLossFaults;
    private final ChangeChecker changes;
    private final boolean decommissionsRetired;
    private final boolean killsReadyRecipients;
    private @Nullable StartRecord attackedStart;
    private int observedEpoch;

    BoundaryFaults(SimulatedCluster cluster, FaultPeriod period, DataLossFaults dataLossFaults) {
        this.dataLossFaults = dataLossFaults;
        this.cluster = cluster;
        this.period = period;
        context = cluster.getContext();
        random = context.random();
        changes = cluster.getLedger().getChanges();
        decommissionsRetired = random.drawBoolean(0.7);
        killsReadyRecipients = random.drawBoolean(0.4);
    }

    /** Call at time 0. Operators also act after the fault period. */
    void startOperators() {
        if (decommissionsRetired && changes.getCommittee().epoch() > 0) {
            cluster.listValidators(BoundaryFaults::mayBeWiped).forEach(SimulatedValidator::decommissionValidator);
        }
        if (changes.getCommittee().epoch() > observedEpoch) {
            observedEpoch = changes.getCommittee().epoch();
            period.scheduleFault(0, this::wipeAbsentMembers);
        }
        ChangeState change = changes.getChange();
        if (killsReadyRecipients
                && change.phase() == ChangeState.Phase.PREPARING
                && !change.getStart().equals(attackedStart)) {
            attackedStart = change.getStart();
            Committee next = change.getStart().proposal().committee();
            period.scheduleFault(random.drawLogUniform(20_000, 500_000), () -> killRecipients(next));
        }
        context.scheduler().scheduleAfter(POLL_INTERVAL_MICROS, this::startOperators);
    }

    void injectFullKeyDirectories() {
        for (SimulatedValidator validator : period.drawValidators()) {
            context.recordEvent("full_key_directories", validator.getIndex());
            validator.changeKeyDirectoryOutageCount(1);
            period.scheduleRepair(() -> validator.changeKeyDirectoryOutageCount(-1));
        }
    }

    private void wipeAbsentMembers() {
        for (Member member : changes.getCommittee().members()) {
            SimulatedValidator validator = cluster.getValidators().get(member.memberIndex());
            if (member.isAbsent() && validator.isExpectedToProgress() && random.drawBoolean(0.7)) {
                dataLossFaults.injectWipe(validator);
            }
        }
    }

    /** The current committee keeps a quorum, so the epoch can end while the next has none. They return after the period. */
    private void killRecipients(Committee next) {
        int remainingCount = changes.getCommittee().getFaultBound();
        for (Member member : random.drawSample(next.members(), next.getValidatorCount())) {
            boolean isNew = changes.getCommittee().findMember(member.memberIndex()) == null;
            if (isNew ? random.drawBoolean(0.6) : remainingCount-- > 0) {
                SimulatedValidator validator = cluster.getValidators().get(member.memberIndex());
                context.recordEvent("kills_of_recipients", validator.getIndex());
                validator.beginOutage();
                period.scheduleRepair(period.getDurationMicros(), validator::endOutage);
            }
        }
    }

    private static boolean mayBeWiped(SimulatedValidator validator) {
        SimulatedProcess process = validator.findProcess();
        CoreStatus status = process == null ? null : process.findStatus();
        return process != null
                && status != null
                && validator.isHonest()
                && process.getEpochStatus().role() == EpochStatus.Role.RETIRED
                && status.maintenance().wipeObstacle() == null;
    }
}
