package org.nauset.http.gateway;

import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.ToDoubleFunction;
import org.nauset.client.gateway.GatewayStatistics;
import org.nauset.gateway.DurableGateway;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.metrics.MetricRegistry;

/** The metrics of one HTTP gateway. Thread-safe. */
final class GatewayMetrics {
    private static final double[] BUCKET_MILLIS = {
        5, 25, 100, 200, 300, 400, 500, 750, 1000, 1500, 2000, 3000, 5000, 10_000
    };

    private final DurableGateway gateway;
    private final MetricRegistry registry = new MetricRegistry();
    private final Map<Integer, Timer> timersByStatusCode = new ConcurrentHashMap<>();

    GatewayMetrics(DurableGateway gateway) {
        this.gateway = gateway;
        for (Phase phase : Phase.values()) {
            registry.addGauge(
                    "gateway_phase",
                    "1 for the phase of this instance.",
                    () -> gateway.getStatus().phase() == phase ? 1 : 0,
                    "phase",
                    phase.name().toLowerCase(Locale.ROOT));
        }
        registry.addGauge(
                "gateway_pending_instructions",
                "Instructions in the journal without an outcome.",
                () -> gateway.getStatus().pendingCount());
        registry.addGauge(
                "gateway_in_flight_limit",
                "The number of pending instructions at which new keys are refused.",
                () -> readStatistic(GatewayStatistics::inFlightLimit));
        registry.addGauge(
                "gateway_primary_validator",
                "The validator that gets new instructions, or -1 during a search.",
                () -> readStatistic(GatewayStatistics::primaryValidatorIndex));
        registry.addCounter(
                "gateway_failovers",
                "Changes of the primary validator.",
                () -> readStatistic(GatewayStatistics::failoverCount));
        registry.addCounter(
                "gateway_resent_envelopes",
                "Copies sent after an envelope's first.",
                () -> readStatistic(GatewayStatistics::resentEnvelopeCount));
    }

    void recordReply(int statusCode, long durationNanos) {
        timersByStatusCode
                .computeIfAbsent(
                        statusCode,
                        code -> registry.addHistogram(
                                "gateway_request_duration",
                                "From a request for an instruction to its response.",
                                List.of("code", code.toString()),
                                BUCKET_MILLIS))
                .record(durationNanos, TimeUnit.NANOSECONDS);
    }

    String formatMetrics() {
        return registry.formatMetrics();
    }

    private double readStatistic(ToDoubleFunction<GatewayStatistics> field) {
        GatewayStatistics statistics = gateway.getStatus().gateway();
        return statistics == null ? 0 : field.applyAsDouble(statistics);
    }
}
