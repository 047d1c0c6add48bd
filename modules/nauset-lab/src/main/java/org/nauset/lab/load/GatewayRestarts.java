package org.nauset.lab.load;

import java.util.Collection;
import java.util.List;
import java.util.TreeSet;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** Applies the gateway_restart faults: a crash at at_seconds, and a restart at until_seconds or, without it, at once. */
final class GatewayRestarts {
    private final List<Fault> faults;
    private final Collection<GatewayApplication> applications;
    /** The fault times, in seconds after the warm-up, that are still to come. */
    private final TreeSet<Double> eventSeconds = new TreeSet<>();

    GatewayRestarts(List<Fault> allFaults, Collection<GatewayApplication> applications) {
        this.applications = applications;
        faults = allFaults.stream()
                .filter(fault -> fault.action() == FaultAction.GATEWAY_RESTART)
                .toList();
        for (Fault fault : faults) {
            eventSeconds.add(fault.atSeconds());
            eventSeconds.add(fault.untilSeconds());
        }
    }

    void applyDueFaults(double faultTimeSeconds) {
        while (!eventSeconds.isEmpty() && eventSeconds.first() <= faultTimeSeconds) {
            double seconds = eventSeconds.removeFirst();
            applications.forEach(application -> applyFaults(application, seconds));
        }
    }

    /** Holds the application's lock, so that an immediate restart refuses no arrival. */
    private void applyFaults(GatewayApplication application, double seconds) {
        List<Fault> ownFaults =
                faults.stream().filter(application::isAffectedBy).toList();
        synchronized (application) {
            if (ownFaults.stream().anyMatch(fault -> fault.atSeconds() == seconds)) {
                application.crashGateway();
            }
            if (!application.isRunning()
                    && ownFaults.stream().noneMatch(fault -> fault.hasEnd() && fault.isActiveAt(seconds))) {
                application.restartGateway(seconds);
            }
        }
    }
}
