package org.nauset.consensus.acknowledgement;

import org.nauset.protocol.genesis.Committee;

/**
 * A unit's bytes and envelopes, as multiples of those of the reference unit. That is a validator's share of a round that modest hosts
 * still process quickly, or a full unit if that is smaller. So higher unit limits do not raise what liars may send unacknowledged.
 */
record UnitSize(double byteFraction, double envelopeFraction) {
    static final double MAX_SMALL_FRACTION = 1.0 / 32;

    private static final int REFERENCE_ROUND_BYTES = 10 << 20;
    private static final int REFERENCE_ROUND_ENVELOPES = 32_768;

    UnitSize(Committee committee, int payloadBytes, int envelopeCount) {
        this(
                (double) payloadBytes / computeReferenceBytes(committee),
                (double) envelopeCount / computeReferenceEnvelopes(committee));
    }

    static int computeReferenceBytes(Committee committee) {
        return Math.min(committee.parameters().maxUnitBytes(), REFERENCE_ROUND_BYTES / committee.getValidatorCount());
    }

    static int computeReferenceEnvelopes(Committee committee) {
        return Math.min(
                committee.parameters().maxUnitEnvelopes(), REFERENCE_ROUND_ENVELOPES / committee.getValidatorCount());
    }

    double getFraction() {
        return Math.max(byteFraction, envelopeFraction);
    }

    /** Relaying a small unit costs less than waiting for it, so it is heavy nowhere, needs no acknowledgement and uses no window. */
    boolean isSmall() {
        return getFraction() <= MAX_SMALL_FRACTION;
    }
}
