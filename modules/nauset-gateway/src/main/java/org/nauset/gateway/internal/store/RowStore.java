package org.nauset.gateway.internal.store;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.protocol.encoding.Bytes;

/**
 * One generation of a journal's tables. Changes form one transaction until {@link #commitChanges}. It checks nothing but the
 * generation, so a read may return any rows. For one thread.
 */
public interface RowStore {
    /** Both bounds are inclusive, and keys compare as unsigned bytes. */
    record KeyRange(Bytes firstKey, Bytes lastKey) {}

    /**
     * The journal's counters.
     *
     * @param unattributedMillis a copy of that counter, which an operator may read and reset
     */
    record Header(Bytes content, long unattributedMillis) {}

    /** Reads every key of {@link Table#OUTCOMES}, from another index than {@link #listOutcomeKeys} uses. */
    void scanOutcomeKeys(Consumer<Bytes> keyHandler) throws JournalException;

    List<Bytes> listOutcomeKeys(List<KeyRange> disjointRanges) throws JournalException;

    /** The keys with the lowest sort values below endMillis. */
    List<Bytes> listExpiredKeys(long endMillis, int maxCount) throws JournalException;

    List<StoredRow> findOutcomeRows(List<Bytes> keys) throws JournalException;

    List<StoredRow> readAllRows(Table table) throws JournalException;

    /** Adds each row, or replaces the one with its key. The keys are distinct. */
    void putRows(Table table, List<StoredRow> rows) throws JournalException;

    /** Like {@link #putRows} for keys that should be absent, which is faster. A present one may count as damage. */
    default void addRows(Table table, List<StoredRow> rows) throws JournalException {
        putRows(table, rows);
    }

    /** Like {@link #putRows} for present keys whose content is unchanged, which is faster. Returns the number of written rows. */
    default int updateSortValues(Table table, List<StoredRow> rows) throws JournalException {
        putRows(table, rows);
        return rows.size();
    }

    /** Returns the number of removed rows. */
    int removeRows(Table table, List<Bytes> keys) throws JournalException;

    /** Reads each row once without an index, keeps those that pass filter, and builds new indexes. */
    void rebuildTable(Table table, Predicate<StoredRow> filter) throws JournalException;

    /** Whether the transaction has changed a row. */
    boolean hasChanges();

    /** Throws if another instance has taken the journal, or a restore has replaced it. */
    void checkGeneration() throws JournalException;

    /**
     * Checks the generation, and makes the changes durable.
     *
     * @param header null if nothing has changed
     */
    void commitChanges(@Nullable Header header) throws JournalException;

    void publishHeight(long verifiedHeight) throws JournalException;
}
