package org.nauset.simulator.cluster;

import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.SigningWitness;

/** The signed round in a key directory. It outlives its validator's processes and data directory. */
public final class SimulatedWitness implements SigningWitness {
    private @Nullable SignedRound signedRound;

    @Override
    public @Nullable SignedRound findSignedRound() {
        return signedRound;
    }

    @Override
    public void recordSignedRound(SignedRound newRound) {
        signedRound = newRound;
    }

    /** As after a rollback of the whole machine. */
    public void eraseRound() {
        signedRound = null;
    }
}
