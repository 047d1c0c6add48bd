package org.nauset.validator.monitoring;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import com.sun.management.OperatingSystemMXBean;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.nauset.metrics.MetricRegistry;
import org.nauset.validator.config.SoftwareVersion;

/** Memory, open files, and CPU time of the process and of each thread pool. */
public final class ProcessMetrics implements AutoCloseable {
    /** Threads are named nauset-POOL-INDEX. */
    private static final Pattern POOL_THREAD_NAME = Pattern.compile("nauset-([a-z-]*[a-z])[-0-9]*");

    private static final double NANOS_PER_SECOND = 1e9;

    private final MetricRegistry metrics;
    private final JvmGcMetrics gcMetrics = new JvmGcMetrics();
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final Map<String, AtomicLong> cpuNanosByPool = new HashMap<>();
    private Map<Long, Long> sampledCpuNanosByThread = Map.of();

    public ProcessMetrics(MetricRegistry metrics) {
        this.metrics = metrics;
        metrics.addBinder(gcMetrics);
        metrics.addBinder(new JvmMemoryMetrics());
        metrics.addBinder(new FileDescriptorMetrics());
        metrics.addBinder(new UptimeMetrics());
        metrics.addGauge(
                "software_version",
                "Always 1; the label has the release.",
                () -> 1,
                "version",
                SoftwareVersion.VERSION);
        OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        metrics.addCounter(
                "process_cpu_seconds",
                "CPU time of the process.",
                () -> (double) system.getProcessCpuTime() / NANOS_PER_SECOND);
        metrics.addGauge(
                "heap_after_gc_bytes",
                "Heap in use after the latest garbage collection; an upper bound of the live heap.",
                ProcessMetrics::computeHeapAfterGcBytes);
        metrics.addGauge(
                "heap_max_bytes",
                "The limit of the heap.",
                () -> Runtime.getRuntime().maxMemory());
        metrics.addSampler(this::sampleThreads);
    }

    @Override
    public void close() {
        gcMetrics.close();
    }

    /** Adds differences, so that the total of a pool does not fall when one of its threads ends. */
    private void sampleThreads() {
        Map<Long, Long> cpuNanosByThread = new HashMap<>();
        for (ThreadInfo thread : threads.getThreadInfo(threads.getAllThreadIds())) {
            long cpuNanos = thread == null ? -1 : threads.getThreadCpuTime(thread.getThreadId());
            if (thread != null && cpuNanos >= 0) {
                Matcher matcher = POOL_THREAD_NAME.matcher(thread.getThreadName());
                long previousCpuNanos = sampledCpuNanosByThread.getOrDefault(thread.getThreadId(), 0L);
                cpuNanosByPool
                        .computeIfAbsent(matcher.matches() ? matcher.group(1) : "other", this::registerPool)
                        .addAndGet(cpuNanos - previousCpuNanos);
                cpuNanosByThread.put(thread.getThreadId(), cpuNanos);
            }
        }
        sampledCpuNanosByThread = cpuNanosByThread;
    }

    private AtomicLong registerPool(String poolName) {
        AtomicLong cpuNanos = new AtomicLong();
        metrics.addCounter(
                "thread_cpu_seconds",
                "CPU time of a thread pool. The garbage collector and the compiler are in no pool.",
                () -> (double) cpuNanos.get() / NANOS_PER_SECOND,
                "pool",
                poolName);
        return cpuNanos;
    }

    private static long computeHeapAfterGcBytes() {
        Set<String> heapPoolNames = ManagementFactory.getMemoryPoolMXBeans().stream()
                .filter(pool -> pool.getType() == MemoryType.HEAP)
                .map(MemoryPoolMXBean::getName)
                .collect(Collectors.toSet());
        // The pauses of G1's concurrent cycle leave the young generation uncollected.
        return ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
                .filter(collector -> !collector.getName().equals("G1 Concurrent GC"))
                .map(GarbageCollectorMXBean::getLastGcInfo)
                .filter(Objects::nonNull)
                .max(Comparator.comparingLong(GcInfo::getEndTime))
                .stream()
                .flatMap(collection -> collection.getMemoryUsageAfterGc().entrySet().stream())
                .filter(usage -> heapPoolNames.contains(usage.getKey()))
                .mapToLong(usage -> usage.getValue().getUsed())
                .sum();
    }
}
