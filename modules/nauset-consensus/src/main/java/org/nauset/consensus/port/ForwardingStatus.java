package org.nauset.consensus.port;

/**
 * The state of forwarding. The counts begin with the epoch.
 *
 * @param uplinkBytesPerSecond the configured or estimated uplink, or 0 before the first estimate
 * @param forwardedBytes the envelopes sent to proxies
 * @param proxiedBytes other validators' envelopes in own units
 * @param timeoutCount the forwarded batches that were not final in time
 * @param suspendedProxyCount the peers that get no envelopes after such a timeout
 */
public record ForwardingStatus(
        long uplinkBytesPerSecond, long forwardedBytes, long proxiedBytes, long timeoutCount, int suspendedProxyCount) {
    public static final ForwardingStatus EMPTY = new ForwardingStatus(0, 0, 0, 0, 0);
}
