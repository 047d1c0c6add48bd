package org.nauset.consensus.port;

/** What a block did with an envelope. */
public enum EnvelopeOutcome {
    /** Each of its instructions is final, by this block or an earlier one; or the registration is in effect. */
    FINAL,
    /** It was ordered in another validator's unit, or in a block that this validator fetched or skipped, so only the receipts tell the result. */
    UNKNOWN,
    /** It is flagged ordered or is a key publication, and a lower sequence number was not final. Retryable. */
    OUT_OF_ORDER,
    /** A sequence number was sequence_window or more above the lowest one not final. Retryable. */
    BEYOND_WINDOW,
    /** The own units keep arriving too late for any block. Retryable, at another validator. */
    NOT_ORDERED,
    NOT_ENROLLED,
    REVOKED,
    BAD_SIGNATURE,
    /** The member has registered as many IDs as the genesis allows, or published as many keys as one epoch allows. */
    REGISTRY_FULL,
    /** Its session ID is not the gateway's. */
    WRONG_SESSION,
    /** It was queued when the cluster activated a protocol version with another envelope format. */
    MALFORMED
}
