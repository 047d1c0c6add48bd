package org.nauset.gateway.internal.migration;

import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.envelope.EntryKind;

/** Decides whether an entry of an earlier format may be the outcome of any lost key. */
final class UnattributedEntries {
    private final MigrationState state;
    private final VerifiedHistory history;

    UnattributedEntries(MigrationState state, VerifiedHistory history) {
        this.state = state;
        this.history = history;
    }

    /**
     * Gets each entry that has a sequence number, and returns whether it is unattributed.
     *
     * @param isForeign whether the journal does not account for it
     * @param hasKeyTag whether an earlier tag names its key
     */
    boolean recordReceipt(Receipt receipt, boolean isForeign, boolean hasKeyTag) {
        EntryLeaf leaf = receipt.leaf();
        if (leaf.sequence() >= state.firstTagSequence) {
            boolean isInstruction = leaf.kind() == EntryKind.INSTRUCTION || leaf.isExpiry();
            if (!isForeign || !isInstruction || hasKeyTag) {
                return false;
            }
            // Only release 0.2.0 adds a key without a tag above a key's tag.
            state.firstTagSequence = Long.MAX_VALUE;
            state.firstSessionTagSequence = Long.MAX_VALUE;
        }
        if (Tags.isUntaggedCancellation(leaf)
                && !history.hasTags(receipt.checkpoint().header().height())) {
            state.hasUntaggedSession = true;
        }
        Tags.Kind tagKind = Tags.findKind(leaf);
        if (tagKind == null) {
            return isForeign && mayHaveKey(leaf);
        }
        if (tagKind.keyOffset > 0) {
            state.firstTagSequence = leaf.sequence();
        } else if (tagKind == Tags.Kind.SESSION) {
            state.firstSessionTagSequence = Math.min(state.firstSessionTagSequence, leaf.sequence());
        }
        return false;
    }

    private boolean mayHaveKey(EntryLeaf leaf) {
        if (Tags.isUntaggedCancellation(leaf) && leaf.sequence() > state.firstSessionTagSequence) {
            // It is part of that fence, or its instance was lost before it could answer.
            return false;
        }
        // Otherwise the entry is from another program, such as `nauset submit`. Release 0.2.0 left no fence at its
        // first start.
        return state.hasUntaggedSession || !history.hasStartedWithTags();
    }
}
