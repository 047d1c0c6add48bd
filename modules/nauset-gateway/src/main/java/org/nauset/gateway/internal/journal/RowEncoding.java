package org.nauset.gateway.internal.journal;

import org.nauset.gateway.internal.port.OutcomeRow;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.port.RequestDigest;
import org.nauset.gateway.internal.store.StoredRow;
import org.nauset.gateway.internal.store.StoredValues;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;

/** The content of pending rows and outcomes. A stored format. Format 3 lacks the fields that follow the last flag of each. */
final class RowEncoding {
    private RowEncoding() {}

    /** The sort value holds the cancel request, so that a cancellation writes no payload. */
    static long encodeSortValue(PendingRow row) {
        return row.isCancelRequested() ? ~row.sequence() : row.sequence();
    }

    static Bytes encodePendingRow(PendingRow row) {
        return new ByteWriter(ByteWriter.DEFAULT_CAPACITY_BYTES + row.payload().getLength())
                .writeString(row.key())
                .writeFixedBytes(row.requestDigest().encoded())
                .writeBytes(row.payload())
                .writeLong(StoredValues.encodeDeadline(row.deadline()))
                .writeFixedBytes(row.addressing().getEncoded())
                // The cancel request of format 3.
                .writeBoolean(false)
                .writeLong(row.minOrdinal())
                .toBytes();
    }

    static PendingRow decodePendingRow(StoredRow row) {
        return ByteReader.decode(
                row.content(),
                reader -> new PendingRow(
                        StoredValues.readIdempotencyKey(reader),
                        readRequestDigest(reader),
                        row.sortValue() < 0 ? ~row.sortValue() : row.sortValue(),
                        reader.readBytes(),
                        StoredValues.decodeDeadline(reader.readLong()),
                        Attributes.readForEntry(reader, EntryKind.INSTRUCTION),
                        reader.readBoolean() || row.sortValue() < 0,
                        reader.getRemainingBytes() == 0 ? PendingRow.UNKNOWN_ORDINAL : reader.readLong()));
    }

    static Bytes encodeOutcome(OutcomeRow row) {
        ByteWriter writer = new ByteWriter()
                .writeFixedBytes(row.requestDigest().encoded())
                .writeLong(row.sequence())
                .writeLong(StoredValues.encodeDeadline(row.deadline()))
                .writeOptional(row.receipt(), StoredValues::writeReceipt)
                .writeBoolean(row.isRecovered());
        if (row.receipt() == null) {
            writer.writeLong(row.minOrdinal()).writeBoolean(row.mayRepeat());
        } else if (row.isReplayed()) {
            writer.writeBoolean(true);
        }
        return writer.toBytes();
    }

    static OutcomeRow decodeOutcome(StoredRow row) {
        return ByteReader.decode(row.content(), reader -> {
            OutcomeRow outcome = new OutcomeRow(
                    readRequestDigest(reader),
                    reader.readLong(),
                    StoredValues.decodeDeadline(reader.readLong()),
                    reader.readOptional(StoredValues::readReceipt),
                    reader.readBoolean(),
                    row.sortValue());
            if (reader.getRemainingBytes() == 0) {
                return outcome;
            } else if (outcome.receipt() != null) {
                return reader.readBoolean() ? outcome.markReplayed() : outcome;
            }
            return new OutcomeRow(
                    outcome.requestDigest(),
                    outcome.sequence(),
                    outcome.deadline(),
                    null,
                    outcome.isRecovered(),
                    outcome.decidedMillis(),
                    reader.readLong(),
                    reader.readBoolean(),
                    /* isReplayed= */ false);
        });
    }

    private static RequestDigest readRequestDigest(ByteReader reader) {
        return new RequestDigest(reader.readFixedBytes(RequestDigest.SIZE_BYTES));
    }
}
