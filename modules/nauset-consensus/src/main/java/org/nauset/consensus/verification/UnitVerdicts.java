package org.nauset.consensus.verification;

import java.util.Arrays;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.ledger.Verdict;

/** What is known about the signatures of one unit's envelopes. */
public final class UnitVerdicts {
    final AdmittedUnit unit;
    private final Verdict[] verdicts;
    /** Worker threads read it, to abandon checks that attestations have made needless. */
    private volatile boolean isAllValid;

    /** The first envelope not yet handed to a task in the current pass. */
    int nextEnvelopeIndex;

    int openTaskCount;
    boolean isQueued;
    boolean isAssigned;
    /** The current pass is that of a heavy unit. It uses spare capacity and paces no round. */
    boolean isHeavyPass;
    /** The unit's acknowledgement waits for that pass. Attestations do not end it, because liars may attest selectively. */
    boolean needsOwnCheck;
    /** The heavy pass waits for attestations until then. */
    long deferralEndMillis = Long.MIN_VALUE;
    /** This validator has attested to the unit. */
    boolean hasOwnAttestation;
    /** The unit is in a block, possibly a downloaded one, so its remaining checks are needless. */
    boolean isReleased;
    /** A pass that began before the unit was ordered may have lacked the keys that its batch enrols. */
    boolean needsOrderedPass;

    UnitVerdicts(AdmittedUnit unit) {
        this.unit = unit;
        verdicts = new Verdict[unit.getEnvelopeCount()];
        Arrays.fill(verdicts, Verdict.UNKNOWN_CLIENT);
    }

    /** UNKNOWN_CLIENT while the envelope has no verdict. */
    public Verdict getVerdict(int envelopeIndex) {
        return isAllValid ? Verdict.VALID : verdicts[envelopeIndex];
    }

    boolean isAllValid() {
        return isAllValid;
    }

    void markAllValid() {
        isAllValid = true;
    }

    void markValid(int envelopeIndex) {
        verdicts[envelopeIndex] = Verdict.VALID;
    }

    Verdict[] copyVerdicts(int fromIndex, int toIndex) {
        return Arrays.copyOfRange(verdicts, fromIndex, toIndex);
    }

    void setVerdicts(int fromIndex, Verdict[] results) {
        System.arraycopy(results, 0, verdicts, fromIndex, results.length);
    }

    boolean isBusy() {
        return isQueued || openTaskCount > 0;
    }

    /** True if this validator's own checks found every envelope valid or obsolete. */
    boolean isCheckedValid() {
        return Arrays.stream(verdicts).allMatch(verdict -> verdict == Verdict.VALID);
    }
}
