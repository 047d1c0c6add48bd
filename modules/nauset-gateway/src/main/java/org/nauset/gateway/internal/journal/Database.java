package org.nauset.gateway.internal.journal;

import java.sql.Connection;
import java.sql.SQLException;

/** One connection to a journal's database, and what differs between the database products. For one thread. */
public interface Database extends AutoCloseable {
    Connection getConnection();

    /** The SQL type of a 64-bit primary key. */
    String getPrimaryKeyType();

    /** Takes the journal's lock until the connection ends. Returns false while another instance holds it. */
    boolean tryLock() throws SQLException;

    /** A value that differs in a copy of the journal, such as a promoted replica or a restored dump. */
    String readStorageId() throws SQLException;

    @Override
    void close() throws SQLException;
}
