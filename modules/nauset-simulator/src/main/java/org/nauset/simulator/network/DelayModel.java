package org.nauset.simulator.network;

import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.scenario.Network;

/** The one-way delay of messages. */
@FunctionalInterface
public interface DelayModel {
    long drawDelayMicros(int senderIndex, int recipientIndex);

    /** Draws equal links, uneven links, or uneven links with one distant validator; each with a heavy tail or not. */
    static DelayModel drawModel(int validatorCount, SeededRandom random) {
        long typicalMicros = random.drawLogUniform(2_000, 60_000);
        boolean isUneven = random.drawBoolean(0.7);
        int distantIndex = random.drawBoolean(0.3) ? random.nextInt(validatorCount) : -1;
        long[][] baseMicros = new long[validatorCount][validatorCount];
        for (int sender = 0; sender < validatorCount; sender++) {
            for (int recipient = 0; recipient < validatorCount; recipient++) {
                baseMicros[sender][recipient] =
                        (isUneven ? random.drawLogUniform(typicalMicros / 8, typicalMicros * 2) : typicalMicros)
                                + (sender == distantIndex ? 3 * typicalMicros : 0);
            }
        }
        long jitterMicros = random.drawLogUniform(100, 2 * typicalMicros);
        double tailProbability = random.drawOneOf(0, 0, 1, 5) / 100.0;
        return (sender, recipient) -> baseMicros[sender][recipient]
                + random.nextLong(jitterMicros)
                + (random.drawBoolean(tailProbability) ? random.drawLogUniform(typicalMicros, 400_000) : 0);
    }

    /** Validator i is at site i mod the site count. A lost packet delays its lane by one round trip. */
    static DelayModel createWanModel(Network network, SeededRandom random) {
        int siteCount = network.countSites();
        return (sender, recipient) -> {
            double roundTripMillis = network.getRoundTripMillis(sender % siteCount, recipient % siteCount);
            double delayMillis = roundTripMillis / 2
                    + random.nextDouble() * network.jitterMs()
                    + (random.drawBoolean(network.lossPercent() / 100) ? roundTripMillis : 0);
            return (long) (delayMillis * EventScheduler.MICROS_PER_MILLI);
        };
    }
}
