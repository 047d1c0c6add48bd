package org.nauset.lab.fault;

import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import org.nauset.consensus.port.CorePorts;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultClock;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.storage.disk.Disk;
import org.nauset.validator.runtime.ValidatorExtensions;

/** Injects one validator's disk and clock faults into the production runtime. */
class FaultExtensions implements ValidatorExtensions {
    /** Several rounds, so that a validator that acts on an unsynced write has done so before the write is lost. */
    private static final Duration SYNC_STALL_BEFORE_POWER_LOSS = Duration.ofMillis(200);

    private final List<Fault> faults;
    private final FaultClock clock;
    private final SplittableRandom random;
    private final List<FaultyDisk> disks = new CopyOnWriteArrayList<>();

    FaultExtensions(Scenario scenario, int validatorIndex, FaultClock clock) {
        this.faults = scenario.getValidatorFaults(validatorIndex);
        this.clock = clock;
        this.random = new SplittableRandom(computeSeed(scenario, validatorIndex));
    }

    static long computeSeed(Scenario scenario, int validatorIndex) {
        return scenario.seed() * scenario.validatorCount() + validatorIndex;
    }

    @Override
    public Disk decorateDisk(Disk disk) {
        FaultyDisk faultyDisk = new FaultyDisk(disk, faults, clock);
        disks.add(faultyDisk);
        return faultyDisk;
    }

    @Override
    public CorePorts decoratePorts(CorePorts ports) {
        return new CorePorts(
                new SkewedClock(ports.clock(), faults, clock),
                ports.tasks(),
                ports.network(),
                ports.store(),
                ports.envelopes(),
                ports.blockListener(),
                ports.parentOverride());
    }

    /** Leaves the files as a power loss could. The caller halts the JVM. */
    void losePower(PrintStream log) throws IOException, InterruptedException {
        disks.forEach(FaultyDisk::stallSyncs);
        Thread.sleep(SYNC_STALL_BEFORE_POWER_LOSS);
        for (FaultyDisk disk : disks) {
            log.println("power loss: " + disk.losePower(random));
        }
    }
}
