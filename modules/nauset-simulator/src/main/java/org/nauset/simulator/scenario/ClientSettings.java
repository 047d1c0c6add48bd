package org.nauset.simulator.scenario;

import static org.nauset.simulator.scenario.RangeChecks.checkRange;

import org.nauset.client.ClientConfig;

/**
 * The settings of every gateway.
 *
 * @param gatewaysPerContext has no effect, because the client library keeps gateways independent within one context
 */
public record ClientSettings(int maxInFlightInstructions, int gatewaysPerContext) {
    public ClientSettings {
        checkRange("max_in_flight_instructions", maxInFlightInstructions, 1, ClientConfig.MAX_IN_FLIGHT_INSTRUCTIONS);
        checkRange("gateways_per_context", gatewaysPerContext, 1, Scenario.MAX_GATEWAY_COUNT);
    }
}
