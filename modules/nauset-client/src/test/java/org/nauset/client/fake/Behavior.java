package org.nauset.client.fake;

/** How a fake validator treats its clients. */
public enum Behavior {
    HONEST,
    /** Accepts envelopes and never includes them. */
    CENSOR,
    /** Never replies on any call. */
    SILENT,
    /** Is cut off from its peers: accepts envelopes, and stays at the checkpoint that it had. */
    CUT_OFF,
    /** Refuses every envelope as UNAVAILABLE. */
    UNAVAILABLE,
    /** Includes envelopes, and sends no receipts or entries. */
    WITHHOLD,
    /** Refuses every envelope as OVERLOADED. */
    FALSE_OVERLOAD,
    /** Refuses every envelope as REVOKED, and includes it anyway. */
    FALSE_REVOCATION,
    /** Ends every call with NOT_ENROLLED. */
    FALSE_NOT_ENROLLED,
    /** Sends receipts and entries whose checkpoint has another signature. */
    FORGE_CHECKPOINT,
    /** Alters the positions in receipts and the payloads of entries. */
    ALTER_CONTENT,
    /** Omits the first receipt or block of each stream. */
    SKIP_FIRST,
    /** Reports a gateway's status as far ahead and revoked. */
    HIGH_HINT,
    /** Reports a gateway's status as unused, and denies its receipts. */
    LOW_HINT
}
