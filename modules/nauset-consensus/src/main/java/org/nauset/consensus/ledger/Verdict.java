package org.nauset.consensus.ledger;

/** The result of checking an envelope's signature. VALID and INVALID are the same on every validator throughout an epoch. */
public enum Verdict {
    VALID,
    INVALID,
    /** No gateway with the envelope's ID is registered here, or has an enrolment in a decided batch. */
    UNKNOWN_CLIENT
}
