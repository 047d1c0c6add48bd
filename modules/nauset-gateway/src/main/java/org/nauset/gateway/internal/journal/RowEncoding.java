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

/** The content of pending rows and outcomes. A stored format. */
final class RowEncoding {
    private RowEncoding() {}

    static Bytes encodePendingRow(PendingRow row) {
        return new ByteWriter(ByteWriter.DEFAULT_CAPACITY_BYTES + row.payload().getLength())
                .writeString(row.key())
                .writeFixedBytes(row.requestDigest().encoded())
                .writeBytes(row.payload())
                .writeLong(StoredValues.encodeDeadline(row.deadline()))
                .writeFixedBytes(row.addressing().getEncoded())
                .writeBoolean(row.isCancelRequested())
                .toBytes();
    }

    static PendingRow decodePendingRow(StoredRow row) {
        return ByteReader.decode(
                row.content(),
                reader -> new PendingRow(
                        StoredValues.readIdempotencyKey(reader),
                        readRequestDigest(reader),
                        row.sortValue(),
                        reader.readBytes(),
                        StoredValues.decodeDeadline(reader.readLong()),
                        Attributes.readForEntry(reader, EntryKind.INSTRUCTION),
                        reader.readBoolean()));
    }

    static Bytes encodeOutcome(OutcomeRow row) {
        return new ByteWriter()
                .writeFixedBytes(row.requestDigest().encoded())
                .writeLong(row.sequence())
                .writeLong(StoredValues.encodeDeadline(row.deadline()))
                .writeOptional(row.receipt(), StoredValues::writeReceipt)
                .writeBoolean(row.isRecovered())
                .toBytes();
    }

    static OutcomeRow decodeOutcome(StoredRow row) {
        return ByteReader.decode(
                row.content(),
                reader -> new OutcomeRow(
                        readRequestDigest(reader),
                        reader.readLong(),
                        StoredValues.decodeDeadline(reader.readLong()),
                        reader.readOptional(StoredValues::readReceipt),
                        reader.readBoolean(),
                        row.sortValue()));
    }

    private static RequestDigest readRequestDigest(ByteReader reader) {
        return new RequestDigest(reader.readFixedBytes(RequestDigest.SIZE_BYTES));
    }
}
