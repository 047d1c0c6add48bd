package org.nauset.lab.load;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import org.nauset.lab.process.HostCpu;

/** The counters of this process and its host, or their growth in an interval. */
record ResourceUse(long elapsedMillis, long cpuMillis, long hostCpuMillis, long gcMillis) {
    static ResourceUse readCounters() {
        return new ResourceUse(
                System.nanoTime() / 1_000_000,
                ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis(),
                HostCpu.readBusyMillis(),
                // Only pauses count. ZGC reports its concurrent work in separate beans, named "Cycles".
                ManagementFactory.getGarbageCollectorMXBeans().stream()
                        .filter(collector -> !collector.getName().endsWith("Cycles"))
                        .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                        .sum());
    }

    ResourceUse subtractCounters(ResourceUse start) {
        return new ResourceUse(
                elapsedMillis - start.elapsedMillis,
                cpuMillis - start.cpuMillis,
                hostCpuMillis - start.hostCpuMillis,
                gcMillis - start.gcMillis);
    }

    double toCores(long busyMillis) {
        return Math.round(100.0 * busyMillis / Math.max(1, elapsedMillis)) / 100.0;
    }
}
