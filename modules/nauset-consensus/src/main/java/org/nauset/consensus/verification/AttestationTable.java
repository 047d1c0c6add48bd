package org.nauset.consensus.verification;

import java.util.BitSet;
import org.nauset.consensus.collection.SlotTable;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.UnitReference;

/**
 * Who vouches for the signatures in which unit. Validity is objective, so f + 1 attesters include an honest one and are
 * as good as a local check. A unit's creator counts as an attester: an honest one includes only what it has verified.
 */
final class AttestationTable {
    private record Attesters(UnitReference unit, BitSet validators) {}

    private final int validatorCount;
    private final int faultBound;
    private final SlotTable<Attesters> attesters;

    AttestationTable(Committee committee) {
        validatorCount = committee.getValidatorCount();
        faultBound = committee.getFaultBound();
        attesters = new SlotTable<>(validatorCount);
    }

    /** Only a validator's first attestation per slot counts, which bounds invented digests. Returns true if it counts and the unit is attested. */
    boolean addAttestation(int validator, UnitReference unit) {
        Attesters matching = null;
        for (Attesters known : attesters.getValues(unit.round(), unit.creator())) {
            if (known.validators().get(validator)) {
                return false;
            }
            if (known.unit().equals(unit)) {
                matching = known;
            }
        }
        if (matching == null) {
            matching = new Attesters(unit, new BitSet(validatorCount));
            attesters.addValue(unit.round(), unit.creator(), matching);
        }
        matching.validators().set(validator);
        return isAttested(unit, matching.validators());
    }

    boolean isAttested(UnitReference unit) {
        return isAttested(unit, getAttesters(unit));
    }

    private boolean isAttested(UnitReference unit, BitSet validators) {
        return validators.cardinality() + (validators.get(unit.creator()) ? 0 : 1) > faultBound;
    }

    /** The caller must not modify the result. */
    BitSet getAttesters(UnitReference unit) {
        Attesters found = attesters.findValue(unit, Attesters::unit);
        return found == null ? new BitSet() : found.validators();
    }

    void pruneBelow(long round) {
        attesters.removeBelow(round);
    }
}
