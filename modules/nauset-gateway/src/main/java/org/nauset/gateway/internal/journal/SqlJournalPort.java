package org.nauset.gateway.internal.journal;

import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.nauset.gateway.internal.migration.OldJournal;
import org.nauset.gateway.internal.migration.OldOutcomes;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.JournalPort;
import org.nauset.gateway.internal.port.JournalState;
import org.nauset.gateway.internal.store.Database;
import org.nauset.gateway.internal.store.SqlRowStore;
import org.nauset.gateway.internal.store.SqlSchema;
import org.nauset.gateway.internal.store.StatementCache;

/** One instance's access to a journal in SQLite or PostgreSQL. Only {@link #getSilence} is thread-safe. */
public final class SqlJournalPort implements JournalPort, AutoCloseable {
    private record OpenDatabase(Database database, StatementCache statements, SqlSchema schema, SqlRowStore store) {}

    private final Database.Connector connector;
    private final JournalContext context;
    private final JournalLoader loader;
    private final ConnectionWatchdog watchdog = new ConnectionWatchdog();
    private @Nullable OpenDatabase current;
    private @Nullable OldOutcomes heldOldOutcomes;
    /** If true, missing tables may be those of a restore that is about to begin. */
    private boolean hasSeenTables;

    public SqlJournalPort(Database.Connector connector, JournalContext context) {
        this.connector = connector;
        this.context = context;
        loader = new JournalLoader(context);
    }

    @Override
    public @Nullable HeldJournal tryTakeJournal(boolean isForced) throws JournalException {
        OpenDatabase open = openDatabase();
        boolean isLocked = open.store().runSql(() -> open.database().tryLock(isForced));
        watchdog.recordProgress();
        return isLocked ? open.store().runSql(() -> takeJournal(open)) : null;
    }

    @Override
    public OptionalLong readHolderHeight() throws JournalException {
        OpenDatabase open = openDatabase();
        OptionalLong height = open.store().runSql(open.database()::readHolderHeight);
        watchdog.recordProgress();
        return height;
    }

    @Override
    public void releaseJournal() {
        if (current != null) {
            watchdog.watchConnection(null);
            try {
                current.database().close();
            } catch (SQLException exception) {
                // The connection has ended either way, and its failure has been reported.
            }
            current = null;
        }
        if (heldOldOutcomes != null) {
            heldOldOutcomes.releaseIndex();
            heldOldOutcomes = null;
        }
    }

    /** For how long the database has not answered. */
    public Duration getSilence() {
        return watchdog.getSilence();
    }

    @Override
    public void close() {
        releaseJournal();
        watchdog.close();
    }

    /** The identity is checked before the lock, so that a misconfigured instance neither waits as a standby nor replaces the holder. */
    private OpenDatabase openDatabase() throws JournalException {
        boolean isNew = current == null;
        OpenDatabase open = current == null ? connectToDatabase() : current;
        current = open;
        if ((isNew || !hasSeenTables) && open.store().runSql(open.schema()::hasTables)) {
            hasSeenTables = true;
            open.store().runSql(open.schema()::checkIdentity);
        }
        return open;
    }

    private OpenDatabase connectToDatabase() throws JournalException {
        try {
            Database database = connector.openDatabase(context.getIdentity());
            watchdog.watchConnection(database.getConnection());
            StatementCache statements = new StatementCache(database, watchdog::recordProgress);
            return new OpenDatabase(
                    database,
                    statements,
                    new SqlSchema(database, statements, context.getIdentity()),
                    new SqlRowStore(database, statements, loader.getChecker()));
        } catch (SQLException exception) {
            throw new JournalException(
                    String.valueOf(exception.getMessage()), exception, exception instanceof SQLTransientException);
        }
    }

    private HeldJournal takeJournal(OpenDatabase open) throws SQLException, JournalException {
        open.database().getConnection().setAutoCommit(false);
        boolean hasTables = open.schema().hasTables();
        if (!hasTables && hasSeenTables) {
            throw new JournalException("the journal's tables have disappeared; restore them, or restart this"
                    + " instance to begin with an empty journal");
        }
        boolean isOld = hasTables && open.schema().readFormatVersion() < SqlSchema.FIRST_CHECKED_FORMAT_VERSION;
        // An SQLite transaction that has read cannot wait for another writer.
        open.statements().commitTransaction();
        OldOutcomes oldOutcomes =
                new OldOutcomes(open.store(), open.statements(), context.gatewayId(), context.history());
        heldOldOutcomes = oldOutcomes;
        HeldJournal journal;
        if (hasTables) {
            journal = isOld ? convertJournal(open, oldOutcomes) : loadJournal(open, oldOutcomes);
        } else {
            journal = createJournal(open, oldOutcomes);
            journal.commitChanges(journal.getState());
        }
        hasSeenTables = true;
        return journal;
    }

    private CheckedJournal createJournal(OpenDatabase open, OldOutcomes oldOutcomes)
            throws SQLException, JournalException {
        open.schema().createTables();
        open.store().startGeneration();
        return loader.loadJournal(open.store(), null, oldOutcomes);
    }

    /** One transaction, whose first statement keeps an earlier release from committing. */
    private HeldJournal convertJournal(OpenDatabase open, OldOutcomes oldOutcomes)
            throws SQLException, JournalException {
        open.statements().updateRows("UPDATE nauset_gateway SET generation = 0");
        OldJournal oldJournal = new OldJournal(open.statements(), oldOutcomes, context.secret());
        open.schema().dropTables();
        CheckedJournal journal = createJournal(open, oldOutcomes);
        journal.putPendingRows(oldJournal.getPendingRows());
        journal.commitChanges(oldJournal.convertRecords(journal.getEarlierRecords(), context.firstOrdinal()));
        return journal;
    }

    private HeldJournal loadJournal(OpenDatabase open, OldOutcomes oldOutcomes) throws SQLException, JournalException {
        boolean isRefusalOverridden = open.store().startGeneration();
        open.statements().commitTransaction();
        HeldJournal journal = loader.loadJournal(open.store(), open.store().readHeader(), oldOutcomes);
        JournalState state = journal.getState();
        journal.commitChanges(isRefusalOverridden ? state.withoutLostKeys() : state);
        open.database().reclaimDroppedPages();
        return journal;
    }
}
