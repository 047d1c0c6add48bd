package org.nauset.client.gateway;

import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.routing.RouterStatistics;

/**
 * A gateway's state, and its counts since it was opened.
 *
 * @param inFlightCount the instructions without an outcome
 * @param inFlightLimit the count at which submit refuses; below the configured maximum only under overload
 * @param resentEnvelopeCount the copies sent after an envelope's first, because of a refusal, a failure or a late receipt
 * @param failoverCount how often the gateway has left its primary validator
 * @param refusedCount the instructions that were refused as OVERLOADED
 * @param primaryValidatorIndex the validator that gets new envelopes first, or -1 while the gateway searches for one
 * @param linkCount the connections that are open or being opened
 * @param latencyMillis the moving average of the time from sending an envelope to its receipt
 * @param isAwaitingCredit true while an instruction waits, and most of the validators that were asked report a shortage of credit
 * @param keyError why an envelope waits for its signature, if the last call of a remote key has failed
 */
public record GatewayStatistics(
        int inFlightCount,
        int inFlightLimit,
        long resentEnvelopeCount,
        long failoverCount,
        long refusedCount,
        int primaryValidatorIndex,
        int linkCount,
        long latencyMillis,
        boolean isAwaitingCredit,
        @Nullable ClientException keyError) {
    static GatewayStatistics create(int inFlightCount, int inFlightLimit, long refusedCount, RouterStatistics router) {
        return new GatewayStatistics(
                inFlightCount,
                inFlightLimit,
                router.resentEnvelopeCount(),
                router.failoverCount(),
                refusedCount,
                router.primaryValidatorIndex(),
                router.linkCount(),
                router.latencyMillis(),
                router.isAwaitingCredit(),
                router.keyError());
    }
}
