package org.nauset.simulator.fault;

import java.util.List;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.SimulationContext;

/** Injects faults at random times. Each run enables a random subset of the kinds, so rare combinations stay likely. */
public final class FaultSchedule {
    private final SimulationContext context;
    private final FaultPeriod period;
    private final MachineFaults machineFaults;
    private final DataLossFaults dataLossFaults;
    private final HistoryFaults historyFaults;
    private final NetworkFaults networkFaults;
    private final BoundaryFaults boundaryFaults;
    private final List<FaultKind> enabledKinds;
    private final long meanGapMicros;

    private FaultSchedule(SimulatedCluster cluster, long durationMicros) {
        context = cluster.getContext();
        period = new FaultPeriod(cluster, durationMicros);
        machineFaults = new MachineFaults(cluster, period);
        dataLossFaults = new DataLossFaults(cluster, period);
        historyFaults = new HistoryFaults(cluster, period);
        networkFaults = new NetworkFaults(cluster, period);
        boundaryFaults = new BoundaryFaults(cluster, period, dataLossFaults);
        List<FaultKind> kinds = List.of(FaultKind.values());
        enabledKinds = context.random().drawSample(kinds, context.random().drawOneOf(1, 2, 3, 4, 6, 9, kinds.size()));
        meanGapMicros = durationMicros / context.random().drawLogUniform(2, 40);
    }

    /** Call at time 0. In half of the runs exactly q validators are not faulty after durationMicros. */
    public static void scheduleFaults(SimulatedCluster cluster, long durationMicros) {
        FaultSchedule schedule = new FaultSchedule(cluster, durationMicros);
        schedule.scheduleNextFault();
        schedule.boundaryFaults.startOperators();
        SimulationContext context = cluster.getContext();
        if (context.random().drawBoolean(0.45)) {
            LyingFaults.assignLies(cluster, durationMicros);
        } else if (context.random().drawBoolean(0.15)) {
            LyingFaults.assignFetchLies(cluster, durationMicros);
        }
        if (context.random().drawBoolean(0.1)) {
            RemoteKeyFaults.assignRemoteKeys(cluster, durationMicros);
        }
        if (context.random().nextBoolean()) {
            context.coverage().incrementCount("runs_ending_with_exact_quorum");
            context.scheduler().scheduleAt(durationMicros, () -> {
                schedule.machineFaults.stopValidatorsPermanently(Integer.MAX_VALUE);
                if (context.random().nextBoolean()) {
                    cluster.listValidators(validator -> !validator.isHonest())
                            .forEach(SimulatedValidator::stopValidatorPermanently);
                }
            });
        }
    }

    private void scheduleNextFault() {
        period.scheduleFault((long) (context.random().nextExponential() * meanGapMicros), () -> {
            FaultKind kind = context.random().drawElement(enabledKinds);
            context.traceEvent(() -> "fault " + kind);
            injectFault(kind);
            scheduleNextFault();
        });
    }

    private void injectFault(FaultKind kind) {
        switch (kind) {
            case KILL -> machineFaults.injectKills();
            case PAUSE -> machineFaults.injectPauses();
            case POWER_LOSS -> machineFaults.injectPowerLoss();
            case POWER_LOSS_AFTER_UNIT -> machineFaults.injectPowerLossAfterUnit();
            case POWER_LOSS_IN_RECOVERY -> machineFaults.injectPowerLossInRecovery();
            case POWER_LOSS_IN_CHANGE -> machineFaults.injectPowerLossInChange();
            case MACHINE_LOSS -> dataLossFaults.injectMachineLoss();
            case DISK_WIPE -> dataLossFaults.injectWipe();
            case DISK_ROLLBACK -> dataLossFaults.injectRollback();
            case FLIPPED_BYTE -> dataLossFaults.injectFlippedByte();
            case FLIPPED_OLD_BYTE -> historyFaults.injectFlippedOldBytes();
            case FLIPPED_ARCHIVE_BYTE -> historyFaults.injectFlippedArchiveBytes();
            case ARCHIVE_WIPE -> historyFaults.injectArchiveWipes();
            case ARCHIVE_OUTAGE -> historyFaults.injectArchiveOutages();
            case READ_ERRORS -> historyFaults.injectReadErrors();
            case DISK_FULL -> machineFaults.injectFullDisks();
            case KEY_DIRECTORY_FULL -> boundaryFaults.injectFullKeyDirectories();
            case SLOW_DISK -> machineFaults.injectSlowDisks();
            case CLOCK_SKEW -> machineFaults.injectClockSkew();
            case PARTITION -> networkFaults.injectPartition();
            case STALL -> networkFaults.injectStall();
            case ONE_WAY_PARTITION -> networkFaults.injectOneWayPartition();
            case LINK_STALL -> networkFaults.injectLinkStalls();
            case CONNECTION_RESET -> networkFaults.injectConnectionResets();
            case BULK_OUTAGE -> networkFaults.injectBulkOutages();
            case SLOW_LINK -> networkFaults.injectSlowLinks();
            case MESSAGE_LOSS -> networkFaults.injectMessageLoss();
            case PERMANENT_STOP -> machineFaults.stopValidatorsPermanently(1);
        }
    }
}
