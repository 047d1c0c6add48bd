package org.nauset.gateway.internal.store;

import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;

/** Computes one journal's checksums, and remembers damage until the instance has repaired it. For one thread. */
public final class IntegrityChecker {
    private final Bytes journalIdentity;
    /** Their checksums are right, but they were replaced or removed. */
    private final Set<StoredRow> outdatedRows = new HashSet<>();

    private @Nullable String damage;
    private long readableOutcomeCount = Long.MAX_VALUE;

    /** @param identity is part of each checksum, so that another journal's row counts as damaged */
    public IntegrityChecker(JournalIdentity identity) {
        journalIdentity = identity.toBytes();
    }

    public static int computeChecksum(Bytes... parts) {
        CRC32C checksum = new CRC32C();
        for (Bytes part : parts) {
            checksum.update(part.getArray(), part.getOffset(), part.getLength());
        }
        return (int) checksum.getValue();
    }

    public Bytes addChecksum(Bytes content) {
        return new ByteWriter()
                .writeInt(computeChecksum(journalIdentity, content))
                .writeFixedBytes(content)
                .toBytes();
    }

    /** The inverse of {@link #addChecksum}. Returns null if stored is damaged. */
    public @Nullable Bytes removeChecksum(Bytes stored) {
        if (stored.getLength() < Integer.BYTES) {
            return null;
        }
        Bytes content = stored.slice(Integer.BYTES, stored.getLength() - Integer.BYTES);
        return addChecksum(content).equals(stored) ? content : null;
    }

    /** The evidence of unrepaired damage, or null. */
    public @Nullable String getDamage() {
        return damage;
    }

    public void clearDamage() {
        damage = null;
        outdatedRows.clear();
        readableOutcomeCount = Long.MAX_VALUE;
    }

    /** The number of outcomes before the first page that a repair has failed to read. */
    long getReadableOutcomeCount() {
        return readableOutcomeCount;
    }

    void recordReadableOutcomeCount(long rowCount) {
        readableOutcomeCount = rowCount;
    }

    void recordOutdatedRows(Collection<StoredRow> rows) {
        outdatedRows.addAll(rows);
    }

    /** Returns the exception that ends the instance's hold of the journal. */
    JournalException recordDamage(String evidence) {
        damage = evidence;
        return new JournalException("the journal is damaged: " + evidence);
    }

    /** A takeover or a restore also changes rows unexpectedly, so it is excluded first. */
    JournalException recordDamage(RowStore store, Table table, String evidence) throws JournalException {
        store.checkGeneration();
        return recordDamage("in table=" + table.sqlName + ", " + evidence);
    }

    public StoredRow createRow(Table table, Bytes key, long sortValue, Bytes content) {
        Bytes fields = new ByteWriter(64)
                .writeString(table.sqlName)
                .writeBytes(key)
                .writeLong(sortValue)
                .toBytes();
        return new StoredRow(key, sortValue, content, computeChecksum(journalIdentity, fields, content));
    }

    public boolean isIntact(Table table, StoredRow row) {
        return row.checksum()
                        == createRow(table, row.key(), row.sortValue(), row.content())
                                .checksum()
                && (outdatedRows.isEmpty() || !outdatedRows.contains(row));
    }
}
