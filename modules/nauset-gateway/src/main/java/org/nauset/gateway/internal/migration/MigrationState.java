package org.nauset.gateway.internal.migration;

import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.store.Totals;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/** The migration's counters, which the journal commits with its own. */
public final class MigrationState {
    /** The rows of nauset_outcomes at the conversion; null if that table is not used. */
    @Nullable
    Totals oldOutcomeTotals;

    /** If true, nauset_outcomes has outlived the key retention, and still has rows. */
    boolean isRemovingOldOutcomes;

    /** No old outcome was decided later. */
    long oldOutcomeEndMillis;

    /** No orphan was recorded later; 0 once all have outlived the key retention. */
    long orphanEndMillis;

    /** The old journal has signed an untagged cancellation below this number, unless it is deferred or has a pending row. */
    long ownFenceEndSequence;

    /** The range of the fence's numbers that waited for its marker, and so were not signed. */
    long deferredStartSequence;

    long deferredEndSequence;

    /** Whether the gateway key has had an instance without tags, whose keys are those below firstTagSequence. */
    boolean hasUntaggedSession;

    /** The lowest known sequence number of a key's tag. */
    long firstTagSequence = Long.MAX_VALUE;

    /** The same for a fence's tag, if that is lower. */
    long firstSessionTagSequence = Long.MAX_VALUE;

    /** If true, an untagged cancellation of a binding may be the fence of another journal, which has then paid the key. */
    boolean hasUnattributedEntry;

    public static MigrationState read(ByteReader reader) {
        MigrationState state = new MigrationState();
        state.oldOutcomeTotals = reader.readOptional(Totals::read);
        state.isRemovingOldOutcomes = reader.readBoolean();
        state.oldOutcomeEndMillis = reader.readLong();
        state.orphanEndMillis = reader.readLong();
        state.ownFenceEndSequence = reader.readLong();
        state.deferredStartSequence = reader.readLong();
        state.deferredEndSequence = reader.readLong();
        state.hasUntaggedSession = reader.readBoolean();
        state.firstTagSequence = reader.readLong();
        state.firstSessionTagSequence = reader.readLong();
        state.hasUnattributedEntry = reader.readBoolean();
        return state;
    }

    public void write(ByteWriter writer) {
        writer.writeOptional(oldOutcomeTotals, Totals::write)
                .writeBoolean(isRemovingOldOutcomes)
                .writeLong(oldOutcomeEndMillis)
                .writeLong(orphanEndMillis)
                .writeLong(ownFenceEndSequence)
                .writeLong(deferredStartSequence)
                .writeLong(deferredEndSequence)
                .writeBoolean(hasUntaggedSession)
                .writeLong(firstTagSequence)
                .writeLong(firstSessionTagSequence)
                .writeBoolean(hasUnattributedEntry);
    }

    /** Precedes a replay from the first receipt, in which the journal accounts for no entry. */
    public void forgetReceipts() {
        ownFenceEndSequence = 0;
        firstTagSequence = Long.MAX_VALUE;
        firstSessionTagSequence = Long.MAX_VALUE;
    }

    boolean isInOwnFence(long sequence) {
        return sequence < ownFenceEndSequence && (sequence < deferredStartSequence || sequence >= deferredEndSequence);
    }
}
