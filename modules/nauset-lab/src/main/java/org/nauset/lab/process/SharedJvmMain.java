package org.nauset.lab.process;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryUsage;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.nauset.metrics.MetricRegistry;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.runtime.Validator;
import org.nauset.validator.runtime.ValidatorExtensions;

/**
 * Runs several production validators in one JVM, which compiles their code once. Each line of standard input names a
 * validator.toml. The process exits at the end of that input, or when any validator fails.
 */
final class SharedJvmMain implements ValidatorExtensions {
    private final AtomicInteger validatorCount = new AtomicInteger();

    private SharedJvmMain() {}

    static void main() {
        SharedJvmMain jvm = new SharedJvmMain();
        for (String line = IO.readln(); line != null; line = IO.readln()) {
            Path configFile = Path.of(line);
            Thread.ofPlatform().name("lab-lifecycle").start(() -> jvm.runValidator(configFile));
        }
        Runtime.getRuntime().halt(0);
    }

    /** Reports equal shares. The production metrics would scan all threads and descriptors once per validator. */
    @Override
    public AutoCloseable registerProcessMetrics(MetricRegistry metrics) {
        validatorCount.incrementAndGet();
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        metrics.addCounter(
                "process_cpu_seconds",
                "An equal share of the shared JVM's CPU time.",
                () -> (double) system.getProcessCpuTime() / 1e9 / validatorCount.get());
        metrics.addGauge(
                "heap_after_gc_bytes",
                "An equal share of the shared JVM's heap after a collection.",
                () -> (double) computeHeapAfterGcBytes() / validatorCount.get());
        return () -> {};
    }

    private void runValidator(Path configFile) {
        try {
            var _ = Validator.start(ValidatorConfig.read(configFile), this).waitForFailure();
        } catch (RuntimeException exception) {
            System.err.println("configFile=" + configFile + " cannot start: " + exception);
        } finally {
            Runtime.getRuntime().halt(1);
        }
    }

    private static long computeHeapAfterGcBytes() {
        return ManagementFactory.getMemoryPoolMXBeans().stream()
                .map(MemoryPoolMXBean::getCollectionUsage)
                .filter(Objects::nonNull)
                .mapToLong(MemoryUsage::getUsed)
                .sum();
    }
}
