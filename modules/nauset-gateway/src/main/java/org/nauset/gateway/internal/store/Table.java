package org.nauset.gateway.internal.store;

/** The tables of {@link StoredRow}s. */
public enum Table {
    PENDING("nauset_pending", "sequence"),
    /** The only table that is too large to read at once. */
    OUTCOMES("nauset_key_outcomes", "decided_millis"),
    /** The numbers of earlier releases whose keys are known, and whose receipts are not. */
    OPEN_SEQUENCES("nauset_open_sequences", "sequence");

    final String sqlName;
    final String sortColumn;

    Table(String sqlName, String sortColumn) {
        this.sqlName = sqlName;
        this.sortColumn = sortColumn;
    }
}
