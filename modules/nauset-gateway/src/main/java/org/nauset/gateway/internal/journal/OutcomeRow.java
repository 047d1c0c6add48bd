package org.nauset.gateway.internal.journal;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.envelope.EntryKind;

/**
 * A decided key.
 *
 * @param receipt null if the validators pruned it before the journal had it
 * @param isRecovered true if the key was matched to an orphan or, without a receipt, if any pruned entry may be its outcome
 */
public record OutcomeRow(KeyBinding binding, @Nullable Receipt receipt, boolean isRecovered) {
    /** A cancellation or expiry has no digest of the key's payload, so an orphan of that kind answers every payload. */
    public boolean isPayloadKnown() {
        return !isRecovered || receipt == null || receipt.leaf().kind() == EntryKind.INSTRUCTION;
    }
}
