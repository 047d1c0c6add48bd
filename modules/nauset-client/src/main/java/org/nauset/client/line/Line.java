package org.nauset.client.line;

import com.fasterxml.jackson.annotation.JsonIgnore;

/** One entry of a {@link LineStream}, which JsonDocuments writes as one JSON object. */
public interface Line {
    /** The position in the order, or the ordinal in an inbox. */
    @JsonIgnore
    long getCursor();

    /** The block time in milliseconds since 1970. */
    long timestamp();

    /** Whether the keyring lacks the entry's key, so that the entry is neither a payment nor a rejection yet. */
    @JsonIgnore
    default boolean isUndecided() {
        return false;
    }
}
