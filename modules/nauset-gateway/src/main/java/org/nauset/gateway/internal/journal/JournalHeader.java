package org.nauset.gateway.internal.journal;

import org.nauset.gateway.internal.migration.MigrationState;
import org.nauset.gateway.internal.port.JournalState;
import org.nauset.gateway.internal.port.JournalState.UnknownEntries;
import org.nauset.gateway.internal.store.StoredValues;
import org.nauset.gateway.internal.store.Totals;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/** What each commit stores besides the rows. A stored format. */
record JournalHeader(
        JournalState state,
        Totals pendingTotals,
        Totals outcomeTotals,
        Totals openSequenceTotals,
        MigrationState migration) {
    static JournalHeader createEmpty(JournalContext context) {
        return new JournalHeader(
                context.createEmptyState(), Totals.EMPTY, Totals.EMPTY, Totals.EMPTY, new MigrationState());
    }

    static JournalHeader read(ByteReader reader) {
        JournalState state = new JournalState(
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readOptional(JournalHeader::readEntries),
                reader.readOptional(JournalHeader::readEntries),
                reader.readOptional(StoredValues::readReceipt));
        return new JournalHeader(
                state, Totals.read(reader), Totals.read(reader), Totals.read(reader), MigrationState.read(reader));
    }

    Bytes toBytes() {
        ByteWriter writer = new ByteWriter()
                .writeLong(state.nextOrdinal())
                .writeLong(state.sessionNumber())
                .writeLong(state.nextSequence())
                .writeOptional(state.skippedEntries(), JournalHeader::writeEntries)
                .writeOptional(state.unattributedEntries(), JournalHeader::writeEntries)
                .writeOptional(state.revocation(), StoredValues::writeReceipt);
        pendingTotals.write(writer);
        outcomeTotals.write(writer);
        openSequenceTotals.write(writer);
        migration.write(writer);
        return writer.toBytes();
    }

    private static UnknownEntries readEntries(ByteReader reader) {
        return new UnknownEntries(reader.readLong(), reader.readLong());
    }

    private static void writeEntries(UnknownEntries entries, ByteWriter writer) {
        writer.writeLong(entries.ordinal()).writeLong(entries.endMillis());
    }
}
