package org.nauset.lab.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.simulator.scenario.Scenario;

/**
 * A time in which pauses and crashes leave fewer than a quorum of validators voting. Times are fault times.
 *
 * @param untilSeconds at least {@link Fault#NO_END_SECONDS} if it never ends
 * @param hasRestart true if a validator had to start again
 */
record Outage(double fromSeconds, double untilSeconds, boolean hasRestart) {
    /** After a quorum votes again, the promised latency must hold within these times. */
    private static final int PAUSE_RECOVERY_SECONDS = 3;

    private static final int RESTART_RECOVERY_SECONDS = 5;

    /** Returns the first second that holds instructions to which the promised latency applies again. */
    int getRecoveredSecond() {
        return (int) untilSeconds + (hasRestart ? RESTART_RECOVERY_SECONDS : PAUSE_RECOVERY_SECONDS);
    }

    static List<Outage> findOutages(Scenario scenario, List<ValidatorReport> reports) {
        List<List<Outage>> validatorOutages = IntStream.range(0, scenario.countAllValidators())
                .mapToObj(index -> listValidatorOutages(scenario, index, reports))
                .toList();
        TreeSet<Double> changeSeconds = new TreeSet<>();
        validatorOutages.stream()
                .flatMap(List::stream)
                .forEach(outage -> changeSeconds.addAll(List.of(outage.fromSeconds, outage.untilSeconds)));
        List<Outage> outages = new ArrayList<>();
        Outage current = null;
        for (double seconds : changeSeconds) {
            List<Integer> members = scenario.planMembership().listMembersAt(seconds);
            List<Outage> active = members.stream()
                    .map(validatorOutages::get)
                    .flatMap(own -> own.stream()
                            .filter(outage -> outage.fromSeconds <= seconds && seconds < outage.untilSeconds)
                            .limit(1))
                    .toList();
            boolean hasRestart =
                    (current != null && current.hasRestart) || active.stream().anyMatch(Outage::hasRestart);
            if (active.size() > Genesis.computeFaultBound(members.size())) {
                current = new Outage(current == null ? seconds : current.fromSeconds, seconds, hasRestart);
            } else if (current != null) {
                outages.add(new Outage(current.fromSeconds, seconds, current.hasRestart));
                current = null;
            }
        }
        return outages;
    }

    /** A crash lasts until the validator signs again. A liar has no report, so its crash ends with the fault. */
    private static List<Outage> listValidatorOutages(
            Scenario scenario, int validatorIndex, List<ValidatorReport> reports) {
        List<ValidatorReport.Restart> restarts = reports.stream()
                .filter(report -> report.validatorIndex() == validatorIndex)
                .flatMap(report -> report.restarts().stream())
                .toList();
        List<Outage> outages = new ArrayList<>();
        for (Fault fault : scenario.getValidatorFaults(validatorIndex)) {
            if (fault.action() == FaultAction.PAUSE) {
                outages.add(new Outage(fault.atSeconds(), fault.untilSeconds(), false));
            } else if (fault.action().stopsProcess()) {
                double votingSeconds = restarts.stream()
                        .filter(restart -> restart.startSeconds() >= fault.atSeconds())
                        .findFirst()
                        .map(restart -> restart.startSeconds()
                                + Objects.requireNonNullElse(restart.rejoinSeconds(), Fault.NO_END_SECONDS))
                        .orElse(fault.untilSeconds());
                outages.add(new Outage(fault.atSeconds(), votingSeconds, true));
            }
        }
        return outages;
    }
}
