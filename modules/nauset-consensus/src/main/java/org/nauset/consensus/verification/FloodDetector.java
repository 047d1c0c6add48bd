package org.nauset.consensus.verification;

import java.util.Arrays;
import java.util.BitSet;
import org.nauset.protocol.genesis.Committee;

/**
 * Finds the creators, at most f, whose recent units hold far more envelopes than those of the others. Every validator sees
 * the same flood, whichever part of it is assigned to it. A busy honest creator can count too, so this proves no fault.
 */
final class FloodDetector {
    /** With each own unit, a creator's peak falls to this fraction. */
    private static final double PEAK_DECAY_FACTOR = 0.75;

    /** A flooder's peak exceeds this multiple of the (f + 1)-th highest. Uneven arrival times stay below it. */
    private static final double PEAK_FACTOR = 2;

    /** It also exceeds this fraction of max_unit_envelopes. */
    private static final double MIN_FILL_FRACTION = 0.25;

    private final int quorumSize;
    private final int maxUnitEnvelopes;
    /** By creator, in the units that were admitted since the newest own one. */
    private final int[] newEnvelopeCounts;
    /** By creator, the decaying maximum of newEnvelopeCounts. */
    private final double[] peakEnvelopeCounts;

    private final BitSet flooders = new BitSet();
    private int floodEnvelopeCount;

    FloodDetector(Committee committee) {
        quorumSize = committee.getQuorumSize();
        maxUnitEnvelopes = committee.parameters().maxUnitEnvelopes();
        newEnvelopeCounts = new int[committee.getValidatorCount()];
        peakEnvelopeCounts = new double[committee.getValidatorCount()];
    }

    /** Call for each own unit. */
    void startRound() {
        Arrays.fill(newEnvelopeCounts, 0);
        Arrays.setAll(peakEnvelopeCounts, creator -> peakEnvelopeCounts[creator] * PEAK_DECAY_FACTOR);
        updateFlooders();
    }

    void recordUnit(int creator, int envelopeCount) {
        // A validator that catches up admits many rounds between two own units.
        newEnvelopeCounts[creator] = Math.min(newEnvelopeCounts[creator] + envelopeCount, maxUnitEnvelopes);
        if (newEnvelopeCounts[creator] > peakEnvelopeCounts[creator]) {
            peakEnvelopeCounts[creator] = newEnvelopeCounts[creator];
            if (!flooders.isEmpty() || peakEnvelopeCounts[creator] > MIN_FILL_FRACTION * maxUnitEnvelopes) {
                updateFlooders();
            }
        }
    }

    boolean isFlooder(int creator) {
        return flooders.get(creator);
    }

    /** The flooders' envelopes per round. */
    int getFloodEnvelopeCount() {
        return floodEnvelopeCount;
    }

    private void updateFlooders() {
        double[] sortedCounts = peakEnvelopeCounts.clone();
        Arrays.sort(sortedCounts);
        double maxUsualCount =
                Math.max(PEAK_FACTOR * sortedCounts[quorumSize - 1], MIN_FILL_FRACTION * maxUnitEnvelopes);
        for (int creator = 0; creator < peakEnvelopeCounts.length; creator++) {
            flooders.set(creator, peakEnvelopeCounts[creator] > maxUsualCount);
        }
        floodEnvelopeCount = (int) flooders.stream()
                .mapToDouble(creator -> peakEnvelopeCounts[creator])
                .sum();
    }
}
