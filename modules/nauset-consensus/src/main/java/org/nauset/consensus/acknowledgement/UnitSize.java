package org.nauset.consensus.acknowledgement;

import org.nauset.protocol.genesis.ProtocolParameters;

/** @param fraction of a full unit: the larger of the fractions of max_unit_bytes and of max_unit_envelopes */
record UnitSize(double fraction) {
    static final double MAX_SMALL_FRACTION = 1.0 / 32;

    UnitSize(ProtocolParameters parameters, int payloadBytes, int envelopeCount) {
        this(Math.max(
                (double) payloadBytes / parameters.maxUnitBytes(),
                (double) envelopeCount / parameters.maxUnitEnvelopes()));
    }

    /** Relaying a small unit costs less than waiting for it, so it is never heavy, causes no suspicion and uses no window. */
    boolean isSmall() {
        return fraction <= MAX_SMALL_FRACTION;
    }
}
