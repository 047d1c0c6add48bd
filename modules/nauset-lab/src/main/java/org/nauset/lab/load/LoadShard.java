package org.nauset.lab.load;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientContext;
import org.nauset.lab.history.ShardHistory;
import org.nauset.lab.history.ViolationLog;
import org.nauset.lab.recording.GatewayRecord;
import org.nauset.lab.scenario.Scenario;
import org.nauset.protocol.genesis.DealtCluster;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Offers the load of a set of gateways, on schedule whatever the cluster does, and records what becomes of it. */
final class LoadShard {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoadShard.class);
    /** A sender wakes at most once in this time, which adds half of it to the mean latency. */
    private static final long SEND_TICK_MICROS = 1000;
    /** A sender needs up to 10 microseconds per instruction; the client library signs on its own threads. */
    private static final double MAX_SENDER_RATE = 25_000;
    /** Keeps each TLS handshake far below its timeout while thousands of gateways connect. */
    private static final int MAX_CONNECTING_COUNT = 128;

    private static final long POLL_MICROS = 20_000;
    private static final long PROGRESS_INTERVAL_MICROS = 5_000_000;

    private final String name;
    private final Scenario scenario;
    private final LoadPlan plan;
    private final LoadClock clock = new LoadClock();
    private final LoadRecorder recorder;
    private final ViolationLog violations = new ViolationLog();
    private final Map<Integer, GatewayApplication> applications = new LinkedHashMap<>();
    private final GatewayRestarts restarts;
    private final long warmupMicros;
    private final long loadEndMicros;
    private long nextProgressMicros = PROGRESS_INTERVAL_MICROS;

    LoadShard(
            String name,
            Scenario scenario,
            LoadPlan plan,
            List<Integer> gatewayIndexes,
            DealtCluster cluster,
            ClientContext context,
            @Nullable GatewayRecord gatewayRecord) {
        this.name = name;
        this.scenario = scenario;
        this.plan = plan;
        recorder = new LoadRecorder(scenario);
        warmupMicros = LoadRecorder.toMicros(scenario.load().warmupSeconds());
        loadEndMicros = warmupMicros + LoadRecorder.toMicros(scenario.load().durationSeconds());
        var environment = new GatewayApplication.Environment(
                scenario.seed(), context, plan.createGatewaySettings(), clock, recorder, violations, gatewayRecord);
        for (int gatewayIndex : gatewayIndexes) {
            applications.put(gatewayIndex, new GatewayApplication(environment, cluster, gatewayIndex));
        }
        restarts = new GatewayRestarts(scenario.faults(), applications.values());
    }

    /** Starts every gateway, and returns how many have no connection at the deadline. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failure leaves its gateway in unconnectedCount.
    int connectGateways(Instant deadline) throws InterruptedException {
        Semaphore permits = new Semaphore(MAX_CONNECTING_COUNT);
        AtomicInteger unconnectedCount = new AtomicInteger(applications.size());
        boolean isInTime = true;
        for (GatewayApplication application : applications.values()) {
            isInTime = isInTime && acquirePermits(permits, 1, deadline);
            application
                    .startGateway()
                    .thenRun(unconnectedCount::decrementAndGet)
                    .whenComplete((_, _) -> permits.release());
        }
        if (isInTime) {
            acquirePermits(permits, MAX_CONNECTING_COUNT, deadline);
        }
        return unconnectedCount.get();
    }

    private static boolean acquirePermits(Semaphore permits, int count, Instant deadline) throws InterruptedException {
        return permits.tryAcquire(
                count, Duration.between(Instant.now(), deadline).toMillis(), TimeUnit.MILLISECONDS);
    }

    /** Runs the warm-up, the load and the drain, and stops the gateways. */
    ShardMeasurements runLoad(long startEpochMillis) {
        clock.setOrigin(startEpochMillis);
        CompletableFuture<Void> senders = startSenders();
        pollUntil(warmupMicros, senders::isCompletedExceptionally);
        long startCpuNanos = readCpuNanos();
        long startGcMillis = readGcMillis();
        pollUntil(loadEndMicros, senders::isCompletedExceptionally);
        double cpuCores = (readCpuNanos() - startCpuNanos) / 1000.0 / (loadEndMicros - warmupMicros);
        long gcMillis = readGcMillis() - startGcMillis;
        senders.join();
        pollUntil(
                loadEndMicros + LoadRecorder.toMicros(scenario.load().drainSeconds()),
                () -> recorder.getInFlightCount() == 0);
        applications.values().forEach(GatewayApplication::crashGateway);
        return recorder.createMeasurements(
                name, startEpochMillis, clock.getMicros(), Math.round(cpuCores * 100) / 100.0, gcMillis);
    }

    ShardHistory createHistory() {
        return new ShardHistory(
                name,
                applications.values().stream()
                        .map(GatewayApplication::createHistory)
                        .toList(),
                violations.getViolations());
    }

    private CompletableFuture<Void> startSenders() {
        List<Integer> gatewayIndexes = List.copyOf(applications.keySet());
        int senderCount = Math.clamp(
                (long) Math.ceil(plan.computeRate(gatewayIndexes) / MAX_SENDER_RATE),
                1,
                Runtime.getRuntime().availableProcessors());
        return CompletableFuture.allOf(plan.partitionGateways(gatewayIndexes, senderCount).stream()
                .map(part -> CompletableFuture.runAsync(
                        () -> sendArrivals(part),
                        task -> Thread.ofPlatform().daemon().name("load-sender").start(task)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private void sendArrivals(List<Integer> gatewayIndexes) {
        try (ArrivalSource arrivals = plan.openArrivals(gatewayIndexes)) {
            for (Arrival arrival = arrivals.readArrival();
                    arrival != null && arrival.offsetMicros() < loadEndMicros;
                    arrival = arrivals.readArrival()) {
                clock.sleepUntil(Math.ceilDiv(arrival.offsetMicros(), SEND_TICK_MICROS) * SEND_TICK_MICROS);
                Objects.requireNonNull(applications.get(arrival.gatewayIndex())).submitArrival(arrival);
            }
        }
    }

    /** Applies faults and logs progress until endMicros, or until isDone. */
    private void pollUntil(long endMicros, BooleanSupplier isDone) {
        for (long nowMicros = clock.getMicros();
                nowMicros < endMicros && !isDone.getAsBoolean();
                nowMicros = clock.getMicros()) {
            restarts.applyDueFaults((nowMicros - warmupMicros) / 1e6);
            if (nowMicros >= nextProgressMicros) {
                LOGGER.info(
                        "shard={} in_flight={} {}",
                        name,
                        recorder.getInFlightCount(),
                        recorder.describeSecond(Math.min(nowMicros - PROGRESS_INTERVAL_MICROS, loadEndMicros - 1)));
                nextProgressMicros = nowMicros + PROGRESS_INTERVAL_MICROS;
            }
            clock.sleepUntil(Math.min(endMicros, nowMicros + POLL_MICROS));
        }
    }

    private static long readCpuNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    /** Sums the pauses. ZGC reports its concurrent work in separate beans, named "Cycles". */
    private static long readGcMillis() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }
}
