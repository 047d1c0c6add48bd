package org.nauset.consensus.forwarding;

import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PipelinedPayload;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.UnitMessage;

/** What the payloads that each peer sends show about it: whether it needs proxies, and whether it can be one. */
final class PeerPayloads {
    /** Between the mean and what {@link UplinkBudget} keeps. */
    private static final double MIN_RELATIVE_LOAD = 1.2;

    /** Payloads arrive in bursts, and pause while earlier ones await their confirmations. */
    private static final long HOLD_MILLIS = 3000;

    /** About twice the heights from a payload's arrival to its block, with staging. */
    private static final int OVERDUE_HEIGHT_COUNT = 16;

    /** A peer that has abandoned a payload in a restart may send no other. */
    private static final int EXPIRY_HEIGHT_COUNT = 256;

    private final List<RateMeter> meters;
    private final long[] busyEndMillis;

    /** By peer, the certified height at the first arrival of a payload since one became final, or Long.MAX_VALUE. */
    private final long[] pendingHeights;

    private long certifiedHeight;

    PeerPayloads(int validatorCount, long nowMillis) {
        meters = Stream.generate(() -> new RateMeter(nowMillis))
                .limit(validatorCount)
                .toList();
        busyEndMillis = new long[validatorCount];
        Arrays.fill(busyEndMillis, Long.MIN_VALUE);
        pendingHeights = new long[validatorCount];
        Arrays.fill(pendingHeights, Long.MAX_VALUE);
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
            pendingHeights[peer] = Math.min(pendingHeights[peer], certifiedHeight);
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

    void recordFinalPayload(int peer) {
        pendingHeights[peer] = Long.MAX_VALUE;
    }

    void recordCertifiedHeight(long height) {
        certifiedHeight = height;
        Arrays.setAll(
                pendingHeights,
                peer -> height - pendingHeights[peer] > EXPIRY_HEIGHT_COUNT ? Long.MAX_VALUE : pendingHeights[peer]);
    }

    /** True if the peer sends payloads, and none becomes final. It withholds them from others, or is paced. */
    boolean hasOverduePayload(int peer) {
        return certifiedHeight - pendingHeights[peer] > OVERDUE_HEIGHT_COUNT;
    }

    /** A peer that forwards still broadcasts more than the mean. A liar must therefore load its own uplink before it can load a proxy's. */
    boolean isBusy(int peer, long nowMillis) {
        return nowMillis < busyEndMillis[peer];
    }
}
