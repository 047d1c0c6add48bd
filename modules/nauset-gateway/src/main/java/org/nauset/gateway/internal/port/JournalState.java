package org.nauset.gateway.internal.port;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.Receipt;

/**
 * The journal's counters.
 *
 * @param nextOrdinal every receipt below it is recorded or skipped
 * @param sessionNumber the session in which the pending rows are numbered; 0 before the first, or if the journal may lack some of its keys
 * @param nextSequence that session has signed neither this number nor a higher one
 * @param skippedEntries the pruned entries since the journal's last session start, with the first one's ordinal. The next
 *     session start shows whether they may hold a key.
 * @param unattributedEntries the entries that may be any key's outcome, for which unknown keys are refused
 * @param revocation the receipt of the gateway key's revocation
 */
public record JournalState(
        long nextOrdinal,
        long sessionNumber,
        long nextSequence,
        @Nullable UnknownEntries skippedEntries,
        @Nullable UnknownEntries unattributedEntries,
        @Nullable Receipt revocation) {
    /**
     * Entries whose keys the journal does not know.
     *
     * @param ordinal that of one of them
     * @param endMillis none of them has a later block time
     */
    public record UnknownEntries(long ordinal, long endMillis) {}

    /** @param firstOrdinal 0 for a gateway of the genesis, and otherwise 1, which follows its enrolment */
    public static JournalState createEmpty(long firstOrdinal) {
        return new JournalState(firstOrdinal, 0, 0, null, null, null);
    }
}
