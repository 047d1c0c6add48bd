package org.nauset.lab.fault;

import java.util.List;
import org.nauset.consensus.port.Clock;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.simulator.scenario.FaultClock;

/** A wall clock that jumps by skew_ms at the start of each clock_skew fault, and back at its end. */
record SkewedClock(Clock clock, List<Fault> faults, FaultClock faultClock) implements Clock {
    @Override
    public long getMonotonicMillis() {
        return clock.getMonotonicMillis();
    }

    @Override
    public long getUptimeMillis() {
        return clock.getUptimeMillis();
    }

    @Override
    public long getWallMillis() {
        double faultTimeSeconds = faultClock.getFaultTimeSeconds();
        return clock.getWallMillis()
                + faults.stream()
                        .filter(fault -> fault.action() == FaultAction.CLOCK_SKEW && fault.isActiveAt(faultTimeSeconds))
                        .mapToLong(Fault::skewMs)
                        .sum();
    }
}
