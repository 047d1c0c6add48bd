package org.nauset.protocol.block;

import java.util.List;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;

/**
 * What a block's batch digest covers. Without records, the encoding and the digest are those of the units alone. Otherwise a
 * marker, which is no valid unit count, and the records precede the units.
 *
 * @param records the control records that the block accepts, in order
 */
public record Batch(List<BatchUnit> units, List<ControlRecord> records) {
    private static final int RECORDS_MARKER = -1;

    public static Batch read(ByteReader reader) {
        return read(reader, Integer.MAX_VALUE);
    }

    public static Batch read(ByteReader reader, int maxRecordCount) {
        List<ControlRecord> records = List.of();
        if (reader.peekInt() == RECORDS_MARKER) {
            reader.readInt();
            records = reader.readList("recordCount", maxRecordCount, ControlRecord::read);
            MalformedException.checkRange("recordCount", records.size(), 1, Integer.MAX_VALUE);
        }
        return new Batch(BatchUnit.readBatch(reader), records);
    }

    public void write(ByteWriter writer) {
        if (!records.isEmpty()) {
            writer.writeInt(RECORDS_MARKER).writeList(records, ControlRecord::write);
        }
        BatchUnit.writeBatch(units, writer);
    }

    public Digest computeDigest() {
        return ControlRecord.extendBatchDigest(BatchUnit.computeBatchDigest(units), records);
    }
}
