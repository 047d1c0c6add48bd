package org.nauset.client.gateway;

import org.nauset.client.ClientConfig;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.genesis.ProtocolParameters;

/**
 * @param isOrdered if true, positions follow sequence numbers; the gateway then uses one validator at a time.
 *     It is off because that validator's capacity then limits the gateway. Turn it on if an instruction depends on an
 *     earlier one. See journal/design-review.md.
 * @param maxEnvelopeInstructions how many instructions may share an envelope and its signature. Only those that are sent
 *     together do, so it adds no wait. It is 1 because an envelope is resent whole, also where a failover's window is
 *     smaller. Raise it if signing limits a gateway's rate. For a remote key, 1 means the maximum. See
 *     journal/interfaces.md.
 * @param maxInFlightInstructions the upper bound of the adaptive in-flight limit
 */
public record GatewaySettings(boolean isOrdered, int maxEnvelopeInstructions, int maxInFlightInstructions) {
    public static final GatewaySettings DEFAULTS =
            new GatewaySettings(false, 1, ClientConfig.MAX_IN_FLIGHT_INSTRUCTIONS);

    public GatewaySettings {
        checkCount("maxEnvelopeInstructions", maxEnvelopeInstructions, ProtocolParameters.MAX_ENVELOPE_INSTRUCTIONS);
        checkCount("maxInFlightInstructions", maxInFlightInstructions, ClientConfig.MAX_IN_FLIGHT_INSTRUCTIONS);
    }

    public static GatewaySettings fromConfig(ClientConfig config) {
        return new GatewaySettings(false, config.maxEnvelopeInstructions(), config.maxInFlightInstructions());
    }

    public GatewaySettings withOrdered(boolean ordered) {
        return new GatewaySettings(ordered, maxEnvelopeInstructions, maxInFlightInstructions);
    }

    public GatewaySettings withMaxEnvelopeInstructions(int count) {
        return new GatewaySettings(isOrdered, count, maxInFlightInstructions);
    }

    public GatewaySettings withMaxInFlightInstructions(int count) {
        return new GatewaySettings(isOrdered, maxEnvelopeInstructions, count);
    }

    /** A remote key is too slow for one signature per instruction. */
    GatewaySettings adaptToKey(SigningKey key) {
        return key.isRemote() && maxEnvelopeInstructions == 1
                ? withMaxEnvelopeInstructions(ProtocolParameters.MAX_ENVELOPE_INSTRUCTIONS)
                : this;
    }

    private static void checkCount(String name, int count, int maxCount) {
        if (count < 1 || count > maxCount) {
            throw new IllegalArgumentException(name + "=" + count + "; expected 1 to " + maxCount);
        }
    }
}
