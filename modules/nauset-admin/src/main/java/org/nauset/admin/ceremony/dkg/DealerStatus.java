package org.nauset.admin.ceremony.dkg;

/** Whether a dealer contributes to the threshold keys, or why it does not. */
public enum DealerStatus {
    QUALIFIED("qualified"),
    NO_DEALING("no signed dealing"),
    CONFLICTING_DEALINGS("conflicting dealings"),
    MALFORMED_DEALING("malformed dealing"),
    INVALID_SHARES("invalid shares, proven by a complaint"),
    DEGENERATE_SUM("with its dealing, a member's summed share is zero or a duplicate");

    private final String description;

    DealerStatus(String description) {
        this.description = description;
    }

    public String getDescription() {
        return description;
    }
}
