package org.nauset.gateway.internal.journal;

import org.nauset.protocol.encoding.Bytes;

/**
 * An instruction whose receipt is not in the journal.
 *
 * @param openTagOffset how far the key's tag is below the row's sequence number; 0 once it has a receipt, or without one
 */
public record PendingRow(KeyBinding binding, Bytes payload, int openTagOffset, CancelRequest cancelRequest) {
    /** The cancellation that is signed in place of the instruction. */
    public enum CancelRequest {
        NONE,
        /** It becomes one of the next two once the protocol version is known. */
        UNSIGNED,
        /** Before protocol version 3. */
        UNTAGGED,
        TAGGED
    }
}
