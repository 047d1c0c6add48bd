package org.nauset.gateway.internal.store;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.OptionalLong;

/** One connection to a journal's database, and what differs between the database products. For one thread. */
public interface Database extends AutoCloseable {
    /** Opens one connection after the other for one instance. */
    @FunctionalInterface
    interface Connector {
        Database openDatabase(JournalIdentity identity) throws SQLException;
    }

    Connection getConnection();

    /** A true SQL condition whose evaluation makes the commit of the current transaction durable. */
    String getDurabilityCondition();

    /** An SQL expression of type BIGINT that changes when a restore rewrites a row, unless every restore is atomic. */
    String getRowVersionExpression();

    /** Whether a parameter may be an array. */
    boolean supportsArrays();

    /** Lets the database reclaim their space. */
    void recordRemovedPendingRows(int rowCount);

    /** Whether the database has found its own files damaged. */
    boolean isCorruption(SQLException exception);

    boolean isDuplicateKey(SQLException exception);

    /** Whether the database is down or unreachable, which no configuration of the gateway changes. */
    boolean isUnavailable(SQLException exception);

    /**
     * Drops an object without reading its pages, in the current transaction.
     *
     * @param kind TABLE or INDEX
     */
    void dropDamagedObject(String kind, String name) throws SQLException;

    /** Frees what {@link #dropDamagedObject} has left. It follows a commit. */
    void reclaimDroppedPages() throws SQLException;

    /**
     * Takes the journal's lock until the connection ends. Returns false while another instance holds it. A holder of release 0.3.0
     * or earlier is always replaced, because it cannot pay in protocol version 4.
     *
     * @param isForced whether to replace a responsive holder that has published a height
     */
    boolean tryLock(boolean isForced) throws SQLException;

    /** Shows the standbys that the lock's holder is responsive. It is called before every round trip, also without the lock. */
    void sendHeartbeat() throws SQLException;

    void publishHeight(long verifiedHeight) throws SQLException;

    OptionalLong readHolderHeight() throws SQLException;

    @Override
    void close() throws SQLException;
}
