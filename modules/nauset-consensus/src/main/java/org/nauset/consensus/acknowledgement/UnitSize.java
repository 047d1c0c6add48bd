package org.nauset.consensus.acknowledgement;

import org.nauset.protocol.genesis.ProtocolParameters;

/** The fractions of max_unit_bytes and of max_unit_envelopes that a unit uses. */
record UnitSize(double byteFraction, double envelopeFraction) {
    static final double MAX_SMALL_FRACTION = 1.0 / 32;

    UnitSize(ProtocolParameters parameters, int payloadBytes, int envelopeCount) {
        this((double) payloadBytes / parameters.maxUnitBytes(), (double) envelopeCount / parameters.maxUnitEnvelopes());
    }

    /** The fraction of a full unit. */
    double getFraction() {
        return Math.max(byteFraction, envelopeFraction);
    }

    /** Relaying a small unit costs less than waiting for it, so it is heavy nowhere, needs no acknowledgement and uses no window. */
    boolean isSmall() {
        return getFraction() <= MAX_SMALL_FRACTION;
    }
}
