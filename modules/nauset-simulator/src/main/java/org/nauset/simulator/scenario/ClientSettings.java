package org.nauset.simulator.scenario;

import static org.nauset.simulator.scenario.RangeChecks.checkRange;

import java.util.List;
import org.nauset.client.ClientConfig;

/**
 * The settings of every gateway.
 *
 * @param gatewaysPerContext has no effect, because the client library keeps gateways independent within one context
 * @param submitsSynchronously true if the lab calls {@code submit} in place of {@code submitAsync}
 * @param creditIgnoringMembers their gateways send without credit
 * @param creditHoardingMembers each of their gateways also requests all the credit of one validator, and uses none
 */
public record ClientSettings(
        int maxInFlightInstructions,
        int gatewaysPerContext,
        boolean submitsSynchronously,
        List<Integer> creditIgnoringMembers,
        List<Integer> creditHoardingMembers) {
    public ClientSettings {
        creditIgnoringMembers = List.copyOf(creditIgnoringMembers);
        creditHoardingMembers = List.copyOf(creditHoardingMembers);
        checkRange("max_in_flight_instructions", maxInFlightInstructions, 1, ClientConfig.MAX_IN_FLIGHT_INSTRUCTIONS);
        checkRange("gateways_per_context", gatewaysPerContext, 1, Scenario.MAX_GATEWAY_COUNT);
    }
}
