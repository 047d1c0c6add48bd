package org.nauset.gateway.internal.journal;

import org.nauset.protocol.encoding.Bytes;

/**
 * An instruction whose receipt is not in the journal.
 *
 * @param hasOpenKeyTag true while the preceding sequence number, which is for the key's tag, has no receipt
 */
public record PendingRow(KeyBinding binding, Bytes payload, boolean hasOpenKeyTag, CancelRequest cancelRequest) {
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
