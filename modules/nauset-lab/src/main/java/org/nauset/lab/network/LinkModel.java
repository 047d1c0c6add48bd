package org.nauset.lab.network;

import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.simulator.scenario.Network;

/**
 * The behaviour of one direction of a link.
 *
 * @param faults the network faults that apply to this direction
 * @param uplink the sender's bandwidth limit, if it has one
 */
record LinkModel(
        double roundTripMillis,
        Network network,
        List<Fault> faults,
        @Nullable Uplink uplink) {

    /** The TCP payload of a 1,500-byte packet with timestamps. */
    private static final int SEGMENT_SIZE_BYTES = 1448;
    /** A tail loss probe or a later segment reveals the first loss; the retransmission then travels one way. */
    private static final double FIRST_STALL_ROUND_TRIPS = 1.5;

    private static final double FIRST_STALL_EXTRA_MILLIS = 10;
    /** Linux adds at least this to the round trip to get the retransmission timeout. */
    private static final double MIN_RETRANSMISSION_TIMEOUT_MILLIS = 200;

    private static final double MAX_RETRANSMISSION_TIMEOUT_MILLIS = 120_000;

    boolean isBlocked(double faultTimeSeconds) {
        for (Fault fault : faults) {
            if (fault.action() != FaultAction.PACKET_LOSS && fault.isActiveAt(faultTimeSeconds)) {
                return true;
            }
        }
        return false;
    }

    /** Returns the time until all of {@code sizeBytes} have arrived, including retransmissions. */
    long sampleDelayNanos(int sizeBytes, double faultTimeSeconds, RandomGenerator random) {
        double delayMillis = roundTripMillis / 2 + network.jitterMs() * random.nextDouble();
        double deliveryProbability = computeDeliveryProbability(faultTimeSeconds);
        if (deliveryProbability < 1) {
            double stallMillis = 0;
            for (int offset = 0; offset < sizeBytes; offset += SEGMENT_SIZE_BYTES) {
                stallMillis = Math.max(stallMillis, sampleStallMillis(deliveryProbability, random));
            }
            delayMillis += stallMillis;
        }
        return Math.round(delayMillis * 1e6);
    }

    private double computeDeliveryProbability(double faultTimeSeconds) {
        double probability = 1 - network.lossPercent() / 100;
        for (Fault fault : faults) {
            if (fault.action() == FaultAction.PACKET_LOSS && fault.isActiveAt(faultTimeSeconds)) {
                probability *= 1 - fault.lossPercent() / 100;
            }
        }
        return probability;
    }

    private double sampleStallMillis(double deliveryProbability, RandomGenerator random) {
        if (random.nextDouble() < deliveryProbability) {
            return 0;
        }
        double stallMillis = FIRST_STALL_ROUND_TRIPS * roundTripMillis + FIRST_STALL_EXTRA_MILLIS;
        double timeoutMillis = roundTripMillis + MIN_RETRANSMISSION_TIMEOUT_MILLIS;
        while (timeoutMillis < MAX_RETRANSMISSION_TIMEOUT_MILLIS && random.nextDouble() >= deliveryProbability) {
            stallMillis += timeoutMillis;
            timeoutMillis *= 2;
        }
        return stallMillis;
    }
}
