package org.nauset.consensus.forwarding;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PipelinedPayload;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.UnitMessage;

/**
 * The rate at which each peer sends its own payloads. A peer that forwards still broadcasts more than the mean, so the others need no
 * allowance. A liar must therefore load its own uplink before it can load a proxy's.
 */
final class PeerLoads {
    /** Between the mean and what {@link UplinkBudget} keeps. */
    private static final double MIN_RELATIVE_LOAD = 1.2;

    /** Payloads arrive in bursts, and pause while earlier ones await their confirmations. */
    private static final long HOLD_MILLIS = 3000;

    private final List<RateMeter> meters;
    private final long[] busyEndMillis;

    PeerLoads(int validatorCount, long nowMillis) {
        meters = Stream.generate(() -> new RateMeter(nowMillis))
                .limit(validatorCount)
                .toList();
        busyEndMillis = new long[validatorCount];
        Arrays.fill(busyEndMillis, Long.MIN_VALUE);
    }

    void recordMessage(int peer, PeerMessage message, long nowMillis) {
        int payloadBytes = switch (message) {
            case UnitMessage whole
            when whole.unit().getHeader().creator() == peer ->
                whole.unit().payload().getLength();
            case PipelinedPayload pipelined -> pipelined.payload().getLength();
            case StagedPayload staged
            when staged.creator() == peer -> staged.payload().getLength();
            default -> 0;
        };
        if (payloadBytes > 0) {
            meters.get(peer).recordAmount(payloadBytes, nowMillis);
        }
    }

    void updateLoads(int connectedPeerCount, long nowMillis) {
        meters.forEach(meter -> meter.recordAmount(0, nowMillis));
        double meanRate = meters.stream().mapToDouble(RateMeter::getRate).sum() / connectedPeerCount;
        for (int peer = 0; peer < busyEndMillis.length; peer++) {
            if (meters.get(peer).getRate() > MIN_RELATIVE_LOAD * meanRate) {
                busyEndMillis[peer] = nowMillis + HOLD_MILLIS;
            }
        }
    }

    boolean isBusy(int peer, long nowMillis) {
        return nowMillis < busyEndMillis[peer];
    }
}
