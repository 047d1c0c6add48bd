package org.nauset.metrics;

import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.DoubleSupplier;

/** Registers metrics under the prefix nauset_, and formats them for Prometheus. Thread-safe. */
public final class MetricRegistry implements AutoCloseable {
    private static final String PREFIX = "nauset_";

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    private final List<Runnable> samplers = new CopyOnWriteArrayList<>();
    /** Micrometer refers to the source of a function counter weakly. */
    private final List<DoubleSupplier> counterSources = new CopyOnWriteArrayList<>();

    /** @param labels alternating names and values */
    public void addGauge(String name, String description, DoubleSupplier value, String... labels) {
        Gauge.builder(PREFIX + name, value::getAsDouble)
                .description(description)
                .tags(labels)
                .register(registry);
    }

    /** @param name without the suffix _total */
    public void addCounter(String name, String description, DoubleSupplier value, String... labels) {
        counterSources.add(value);
        FunctionCounter.builder(PREFIX + name, value, DoubleSupplier::getAsDouble)
                .description(description)
                .tags(labels)
                .register(registry);
    }

    /** @param name without the suffix _seconds */
    public Timer addHistogram(String name, String description, double... bucketMillis) {
        return addHistogram(name, description, List.of(), bucketMillis);
    }

    /** @param labels alternating names and values */
    public Timer addHistogram(String name, String description, List<String> labels, double... bucketMillis) {
        return Timer.builder(PREFIX + name)
                .description(description)
                .tags(labels.toArray(String[]::new))
                .serviceLevelObjectives(Arrays.stream(bucketMillis)
                        .mapToObj(millis -> Duration.ofNanos(Math.round(millis * 1e6)))
                        .toArray(Duration[]::new))
                .register(registry);
    }

    /** Removes every series that has this label. */
    public void removeSeries(String labelName, String labelValue) {
        registry.getMeters().stream()
                .filter(meter -> labelValue.equals(meter.getId().getTag(labelName)))
                .forEach(registry::remove);
    }

    /** Runs sampler before every scrape, never concurrently. */
    public void addSampler(Runnable sampler) {
        samplers.add(sampler);
    }

    public void addBinder(MeterBinder binder) {
        binder.bindTo(registry);
    }

    public synchronized String formatMetrics() {
        samplers.forEach(Runnable::run);
        return registry.scrape();
    }

    @Override
    public void close() {
        registry.close();
    }
}
