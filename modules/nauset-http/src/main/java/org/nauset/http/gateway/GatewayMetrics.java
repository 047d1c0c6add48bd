package org.nauset.http.gateway;

import java.util.Locale;
import java.util.function.ToDoubleFunction;
import org.nauset.client.gateway.GatewayStatistics;
import org.nauset.gateway.DurableGateway;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.metrics.MetricRegistry;

/** The metrics of one HTTP gateway. Thread-safe. */
final class GatewayMetrics {
    private final DurableGateway gateway;

    GatewayMetrics(DurableGateway gateway) {
        this.gateway = gateway;
    }

    void registerMetrics(MetricRegistry registry) {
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

    private double readStatistic(ToDoubleFunction<GatewayStatistics> field) {
        GatewayStatistics statistics = gateway.getStatus().gateway();
        return statistics == null ? 0 : field.applyAsDouble(statistics);
    }
}
