package org.nauset.gateway.internal.journal;

import java.sql.Connection;
import java.sql.SQLException;

/** One connection to a journal's database, and what differs between the database products. For one thread. */
public interface Database extends AutoCloseable {
    Connection getConnection();

    /** The SQL type of a 64-bit primary key. */
    String getPrimaryKeyType();

    /** A true SQL condition whose evaluation makes the commit of the current transaction durable. */
    String getDurabilityCondition();

    /** An SQL expression of type BIGINT that changes when a restore rewrites a row, unless every restore is atomic. */
    String getRowVersionExpression();

    /** Takes the journal's lock until the connection ends. Returns false while another instance holds it. */
    boolean tryLock() throws SQLException;

    /** Shows the standbys that the lock's holder is making progress. It is called before every statement. */
    void sendHeartbeat() throws SQLException;

    @Override
    void close() throws SQLException;
}
