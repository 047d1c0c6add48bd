package org.nauset.gateway.internal.store;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteErrorCode;

/** A journal in a local file. Every commit is synced. */
public final class SqliteDatabase implements Database {
    private static final int CACHE_KIBIBYTES = 64 << 10;
    /**
     * The log restarts only if a checkpoint ends between two commits. Under load the {@link SqliteCheckpointer} never achieves that,
     * so at this size a commit copies the remaining pages (journal/gateway-journal-rate.md).
     */
    private static final int CHECKPOINT_PAGE_COUNT = 32_768;

    /** Without a checkpointer, each commit should copy few pages. */
    private static final int INLINE_CHECKPOINT_PAGE_COUNT = 250;
    /**
     * An earlier SQLite can lose a commit that restarts the log while another connection begins a checkpoint
     * (sqlite.org/wal.html#walresetbug). An application's dependency management, such as Spring Boot 3's, selects one.
     */
    private static final int[] MIN_CHECKPOINTER_VERSION = {3, 51, 3};

    private final Path file;
    private final Connection connection;
    private @Nullable FileChannel jvmLockChannel;
    private @Nullable FileChannel lockChannel;
    private @Nullable SqliteCheckpointer checkpointer;
    private boolean hasDroppedPages;

    public SqliteDatabase(Path file) throws SQLException {
        this.file = file;
        connection = openConnection(file);
    }

    private static Connection openConnection(Path file) throws SQLException {
        SQLiteConfig config = new SQLiteConfig();
        config.setJournalMode(SQLiteConfig.JournalMode.WAL);
        config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
        config.enableFullSync(true);
        config.setCacheSize(-CACHE_KIBIBYTES);
        config.setGetGeneratedKeys(false);
        // A removed payload would otherwise stay in the free space of the file.
        config.setPragma(SQLiteConfig.Pragma.SECURE_DELETE, "true");
        return config.createConnection("jdbc:sqlite:" + file.toUri());
    }

    @Override
    public Connection getConnection() {
        return connection;
    }

    @Override
    public boolean supportsArrays() {
        return false;
    }

    @Override
    public void recordRemovedPendingRows(int rowCount) {}

    @Override
    public boolean isCorruption(SQLException exception) {
        return exception.getErrorCode() == SQLiteErrorCode.SQLITE_CORRUPT.code;
    }

    @Override
    public boolean isDuplicateKey(SQLException exception) {
        return exception.getErrorCode() == SQLiteErrorCode.SQLITE_CONSTRAINT.code;
    }

    @Override
    public boolean isUnavailable(SQLException exception) {
        return false;
    }

    /** DROP would read every page to free it. */
    @Override
    public void dropDamagedObject(String kind, String name) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("PRAGMA writable_schema = ON");
            statement.execute("DELETE FROM sqlite_master WHERE '" + name + "' IN (name, tbl_name)");
            statement.execute("PRAGMA writable_schema = RESET");
        }
        hasDroppedPages = true;
    }

    /** VACUUM copies only the pages that an object has. */
    @Override
    public void reclaimDroppedPages() throws SQLException {
        if (hasDroppedPages) {
            hasDroppedPages = false;
            connection.setAutoCommit(true);
            try (Statement statement = connection.createStatement()) {
                statement.execute("VACUUM");
            }
            connection.setAutoCommit(false);
        }
    }

    @Override
    public String getDurabilityCondition() {
        return "TRUE";
    }

    /** A file has no standby, because nothing could take the lock from a frozen holder. */
    @Override
    public boolean tryLock(boolean isForced) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            // Closing any channel of a file ends all of the process's locks on it. So a second instance in this JVM
            // must fail at another file, whose lock matters only in the JVM's own table.
            jvmLockChannel = FileChannel.open(
                    getLockFile(".jvm-lock"),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE);
            jvmLockChannel.lock(0, Long.MAX_VALUE, /* shared= */ true);
            lockChannel = FileChannel.open(getLockFile(".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (lockChannel.tryLock() == null) {
                throw new OverlappingFileLockException();
            }
            if (Arrays.compare(readVersion(statement), MIN_CHECKPOINTER_VERSION) >= 0) {
                checkpointer = new SqliteCheckpointer(openConnection(file));
            }
            statement.execute("PRAGMA wal_autocheckpoint = "
                    + (checkpointer == null ? INLINE_CHECKPOINT_PAGE_COUNT : CHECKPOINT_PAGE_COUNT));
            return true;
        } catch (OverlappingFileLockException exception) {
            throw new SQLException("another gateway is using " + file + "; a standby needs PostgreSQL", exception);
        } catch (IOException exception) {
            throw new SQLException("cannot lock " + file + ": " + exception, exception);
        }
    }

    @Override
    public void sendHeartbeat() {}

    @Override
    public void publishHeight(long verifiedHeight) {}

    @Override
    public OptionalLong readHolderHeight() {
        return OptionalLong.empty();
    }

    @Override
    public String getRowVersionExpression() {
        return "0";
    }

    @Override
    public void close() throws SQLException {
        try (FileChannel unusedJvmLock = jvmLockChannel;
                FileChannel unusedLock = lockChannel;
                Connection unusedConnection = connection) {
            if (checkpointer != null) {
                checkpointer.close();
            }
        } catch (IOException exception) {
            throw new SQLException("cannot unlock " + file + ": " + exception, exception);
        }
    }

    private static int[] readVersion(Statement statement) throws SQLException {
        try (ResultSet row = statement.executeQuery("SELECT sqlite_version()")) {
            return Pattern.compile("\\.")
                    .splitAsStream(row.getString(1))
                    .mapToInt(Integer::parseInt)
                    .toArray();
        }
    }

    private Path getLockFile(String suffix) throws IOException {
        return Path.of(file.toRealPath() + suffix);
    }
}
