package org.nauset.gateway.internal.store;

import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;

/** The number of a table's rows and the sum of their checksums, which show a missing, additional or outdated row. */
public record Totals(long rowCount, long checksumSum) {
    public static final Totals EMPTY = new Totals(0, 0);

    public static Totals read(ByteReader reader) {
        return new Totals(reader.readLong(), reader.readLong());
    }

    public void write(ByteWriter writer) {
        writer.writeLong(rowCount).writeLong(checksumSum);
    }

    public Totals addRow(int checksum) {
        return new Totals(rowCount + 1, checksumSum + checksum);
    }

    Totals removeRow(int checksum) {
        return new Totals(rowCount - 1, checksumSum - checksum);
    }
}
