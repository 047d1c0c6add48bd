package org.nauset.lab.cluster;

import java.util.ArrayList;
import java.util.List;
import org.nauset.admin.jvm.ValidatorJvm;

/** JVM options for many processes on one machine. They follow, and override, the options of a production validator. */
final class JvmSizing {
    /**
     * Every JVM compiles the same code. With the default inlining, 64 of them kept 10 of 32 cores busy with that for
     * over a minute. These options give slower code much sooner (journal/one-machine-runs.md).
     */
    private static final List<String> SHARED_PROCESSOR_OPTIONS = List.of(
            "-XX:-UseG1GC",
            "-XX:+UseSerialGC",
            "-XX:MaxInlineLevel=2",
            "-XX:FreqInlineSize=35",
            "-XX:InlineSmallCode=800",
            "-XX:LoopOptsCount=5",
            "-XX:LoopUnrollLimit=0",
            "-XX:-UseLoopPredicate",
            "-XX:Tier4InvocationThreshold=15000",
            "-XX:Tier4MinInvocationThreshold=2000",
            "-XX:Tier4CompileThreshold=40000");

    private static final int SHARED_JVM_HEAP_MEBIBYTES = 2048;
    private static final int VALIDATOR_HEAP_MEBIBYTES = 128;
    private static final int MIN_LOAD_HEAP_MEBIBYTES = 512;
    private static final int CONNECTIONS_PER_MEBIBYTE = 10;

    private JvmSizing() {}

    static List<String> createValidatorOptions(int validatorCount) {
        List<String> options = new ArrayList<>(ValidatorJvm.createMachineShareOptions(validatorCount));
        if (validatorCount > Runtime.getRuntime().availableProcessors()) {
            options.addAll(SHARED_PROCESSOR_OPTIONS);
        }
        return options;
    }

    /** Each validator gets the thread pools of a four-core host. */
    static List<String> createSharedJvmOptions(int validatorCount, int jvmCount) {
        int heapMebibytes =
                SHARED_JVM_HEAP_MEBIBYTES + VALIDATOR_HEAP_MEBIBYTES * Math.ceilDiv(validatorCount, jvmCount);
        return List.of("-XX:ActiveProcessorCount=4", "-Xmx" + heapMebibytes + "m");
    }

    /** A collector pause, or the first use of a heap page, would delay every link (journal/link-emulation.md). */
    static List<String> createEmulatorOptions() {
        return List.of(
                "-XX:-UseG1GC",
                "-XX:+UseZGC",
                "-XX:ThreadPriorityPolicy=0",
                "-XX:+AlwaysPreTouch",
                "-Xms512m",
                "-Xmx6g");
    }

    /**
     * Without a limit, each shard would size its thread pools for the whole machine. A collector pause, or the first
     * use of a heap page, would count as latency (journal/history-checking.md).
     */
    static List<String> createLoadOptions(int connectionCount) {
        int heapMebibytes = MIN_LOAD_HEAP_MEBIBYTES + connectionCount / CONNECTIONS_PER_MEBIBYTE;
        return List.of(
                "-XX:-UseG1GC",
                "-XX:+UseZGC",
                "-XX:+AlwaysPreTouch",
                "-Xms" + heapMebibytes + "m",
                "-XX:SoftMaxHeapSize=" + heapMebibytes + "m",
                "-XX:ThreadPriorityPolicy=0",
                "-Xmx4g",
                "-XX:ActiveProcessorCount=" + Math.min(4, Runtime.getRuntime().availableProcessors()));
    }
}
