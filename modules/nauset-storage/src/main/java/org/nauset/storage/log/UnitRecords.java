package org.nauset.storage.log;

import java.util.List;
import org.nauset.consensus.port.ValidatorStore.LoggedUnit;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.storage.file.RecordType;
import org.nauset.storage.file.SplitRecord;
import org.nauset.storage.file.StoredRecord;

/** The body of a unit record: the round, which a scan reads without hashing the header, the unit, its parent hints
 * and, unless it is 0, the epoch. */
public final class UnitRecords {
    private UnitRecords() {}

    public static long appendUnit(LogWriter log, Unit unit, List<UnitReference> parentHints, int epoch) {
        Bytes payload = unit.payload();
        // The backlog counts only the payload's length, so the payload must not retain a much larger frame.
        boolean needsCopy = payload.getArray().length > 2 * payload.getLength();
        return log.appendRecord(SplitRecord.encode(
                RecordType.UNIT,
                log.getEndLocation(),
                writer -> unit.writePayloadPrefix(
                        writer.writeLong(unit.getHeader().round())),
                needsCopy ? Bytes.wrap(payload.toByteArray()) : payload,
                writer -> {
                    writer.writeList(parentHints, UnitReference::write);
                    if (epoch > 0) {
                        writer.writeInt(epoch);
                    }
                }));
    }

    public static long readRound(StoredRecord record) {
        return new ByteReader(record.getBody()).readLong();
    }

    public static LoggedUnit readUnit(StoredRecord record) {
        return record.decodeBody(RecordType.UNIT, reader -> {
            reader.readLong();
            return new LoggedUnit(
                    record.location(),
                    Unit.read(reader),
                    reader.readList("parentHintCount", Integer.MAX_VALUE, UnitReference::read),
                    reader.getRemainingBytes() == 0 ? 0 : reader.readInt());
        });
    }
}
