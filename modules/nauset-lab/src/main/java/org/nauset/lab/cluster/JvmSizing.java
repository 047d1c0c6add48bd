package org.nauset.lab.cluster;

import java.util.List;

/** JVM options for many processes on one machine. They follow, and override, the options of a production validator. */
final class JvmSizing {
    /** A validator's thread then has a ninth of the scheduling weight of a link emulator's. */
    private static final int SHARED_PROCESSOR_NICENESS = 10;

    private JvmSizing() {}

    /**
     * A real network does not wait for a processor. Among the threads of many validators, the few of a link emulator
     * would, and their lateness adds to every hop (journal/one-machine-runs.md).
     */
    static int computeValidatorNiceness(int validatorCount) {
        return validatorCount > Runtime.getRuntime().availableProcessors() ? SHARED_PROCESSOR_NICENESS : 0;
    }

    /** A collector pause, or the first use of a heap page, would delay every link (journal/link-emulation.md). */
    static List<String> createEmulatorOptions() {
        return List.of("-XX:-UseG1GC", "-XX:+UseZGC", "-XX:+AlwaysPreTouch", "-Xms512m", "-Xmx6g");
    }

    /**
     * Without a limit, each shard would size its thread pools for the whole machine. A collector pause would count as
     * latency (journal/history-checking.md).
     */
    static List<String> createLoadOptions() {
        return List.of(
                "-XX:-UseG1GC",
                "-XX:+UseZGC",
                "-Xms1g",
                "-Xmx4g",
                "-XX:ActiveProcessorCount=" + Math.min(4, Runtime.getRuntime().availableProcessors()));
    }
}
