package org.nauset.gateway.internal.journal;

import java.util.List;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.migration.MigrationState;
import org.nauset.gateway.internal.port.JournalState;
import org.nauset.gateway.internal.port.JournalState.PrunedRange;
import org.nauset.gateway.internal.port.JournalState.UnknownEntries;
import org.nauset.gateway.internal.store.StoredValues;
import org.nauset.gateway.internal.store.Totals;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/**
 * What each commit stores besides the rows. A stored format, which in format 3 ends after migration.
 *
 * @param minOutcomeMillis every outcome that was decided earlier has been removed
 */
record JournalHeader(
        JournalState state,
        Totals pendingTotals,
        Totals outcomeTotals,
        Totals openSequenceTotals,
        MigrationState migration,
        long minOutcomeMillis) {
    static JournalHeader createEmpty(JournalContext context) {
        return new JournalHeader(
                context.createEmptyState(),
                Totals.EMPTY,
                Totals.EMPTY,
                Totals.EMPTY,
                new MigrationState(),
                Long.MIN_VALUE);
    }

    static JournalHeader read(ByteReader reader) {
        JournalState state = new JournalState(
                reader.readLong(),
                reader.readLong(),
                reader.readLong(),
                reader.readOptional(JournalHeader::readEntries),
                reader.readOptional(JournalHeader::readEntries),
                reader.readOptional(StoredValues::readReceipt));
        Totals pendingTotals = Totals.read(reader);
        Totals outcomeTotals = Totals.read(reader);
        Totals openSequenceTotals = Totals.read(reader);
        MigrationState migration = MigrationState.read(reader);
        boolean isFormat3 = reader.getRemainingBytes() == 0;
        LongSupplier endOrdinalReader = isFormat3 ? state::nextOrdinal : reader::readLong;
        return new JournalHeader(
                new JournalState(
                        state.nextOrdinal(),
                        state.sessionNumber(),
                        state.nextSequence(),
                        addEndOrdinal(state.skippedEntries(), endOrdinalReader),
                        addEndOrdinal(state.unattributedEntries(), endOrdinalReader),
                        isFormat3
                                ? List.of()
                                : reader.readList(
                                        "pruned_ranges", JournalState.MAX_PRUNED_RANGE_COUNT, JournalHeader::readRange),
                        state.revocation()),
                pendingTotals,
                outcomeTotals,
                openSequenceTotals,
                migration,
                reader.getRemainingBytes() == 0 ? Long.MIN_VALUE : reader.readLong());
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
        Stream.of(state.skippedEntries(), state.unattributedEntries())
                .filter(Objects::nonNull)
                .forEach(entries -> writer.writeLong(entries.endOrdinal()));
        return writer.writeList(state.prunedRanges(), JournalHeader::writeRange)
                .writeLong(minOutcomeMillis)
                .toBytes();
    }

    private static @Nullable UnknownEntries addEndOrdinal(
            @Nullable UnknownEntries entries, LongSupplier endOrdinalReader) {
        return entries == null
                ? null
                : new UnknownEntries(entries.ordinal(), endOrdinalReader.getAsLong(), entries.endMillis());
    }

    private static PrunedRange readRange(ByteReader reader) {
        return new PrunedRange(
                new UnknownEntries(reader.readLong(), reader.readLong(), reader.readLong()), reader.readLong());
    }

    private static void writeRange(PrunedRange range, ByteWriter writer) {
        writer.writeLong(range.entries().ordinal())
                .writeLong(range.entries().endOrdinal())
                .writeLong(range.entries().endMillis())
                .writeLong(range.recordedMillis());
    }

    private static UnknownEntries readEntries(ByteReader reader) {
        return new UnknownEntries(reader.readLong(), reader.readLong());
    }

    private static void writeEntries(UnknownEntries entries, ByteWriter writer) {
        writer.writeLong(entries.ordinal()).writeLong(entries.endMillis());
    }
}
