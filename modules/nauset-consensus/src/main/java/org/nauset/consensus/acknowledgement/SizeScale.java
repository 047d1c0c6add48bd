package org.nauset.consensus.acknowledgement;

import org.nauset.protocol.genesis.Committee;

/**
 * The fixed thresholds for a unit's bytes, or for its envelopes. They do not grow with the unit limits, so higher limits do not raise
 * what liars may send unacknowledged.
 *
 * @param smallSize up to this size, relaying and checking a unit cost less than waiting for it
 * @param referenceSize a validator's share of a round that modest hosts still process quickly, or the limit if that is lower
 */
record SizeScale(int smallSize, int referenceSize) {
    static SizeScale createForBytes(Committee committee) {
        int referenceSize = Math.min(committee.parameters().maxUnitBytes(), (10 << 20) / committee.getValidatorCount());
        return new SizeScale(Math.clamp(40 << 10, referenceSize / 32, referenceSize / 4), referenceSize);
    }

    static SizeScale createForEnvelopes(Committee committee) {
        int referenceSize = Math.min(committee.parameters().maxUnitEnvelopes(), 32_768 / committee.getValidatorCount());
        return new SizeScale(Math.clamp(64, referenceSize / 32, referenceSize / 8), referenceSize);
    }
}
