package org.nauset.gateway.internal.journal;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;

/** A journal in a local file. Every commit is synced. */
public final class SqliteDatabase implements Database {
    private static final int CACHE_KIBIBYTES = 64 << 10;
    /** A quarter of the default, which halves the p99 of a commit (journal/durable-gateway.md). */
    private static final int CHECKPOINT_PAGE_COUNT = 250;

    private final Path file;
    private final Connection connection;
    private @Nullable FileChannel lockChannel;

    public SqliteDatabase(Path file) throws SQLException {
        this.file = file;
        SQLiteConfig config = new SQLiteConfig();
        config.setJournalMode(SQLiteConfig.JournalMode.WAL);
        config.setSynchronous(SQLiteConfig.SynchronousMode.FULL);
        config.enableFullSync(true);
        config.setCacheSize(-CACHE_KIBIBYTES);
        config.setGetGeneratedKeys(false);
        connection = config.createConnection("jdbc:sqlite:" + file.toUri());
    }

    @Override
    public Connection getConnection() {
        return connection;
    }

    @Override
    public String getPrimaryKeyType() {
        return "INTEGER";
    }

    /** A file has no standby, because nothing could take the lock from a frozen holder. */
    @Override
    public boolean tryLock() throws SQLException {
        try (Statement statement = connection.createStatement()) {
            lockChannel = FileChannel.open(getLockFile(), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            if (lockChannel.tryLock() == null) {
                throw new OverlappingFileLockException();
            }
            statement.execute("PRAGMA wal_autocheckpoint = " + CHECKPOINT_PAGE_COUNT);
            return true;
        } catch (OverlappingFileLockException exception) {
            throw new SQLException("another gateway is using " + file + "; a standby needs PostgreSQL", exception);
        } catch (IOException exception) {
            throw new SQLException("cannot lock " + file + ": " + exception, exception);
        }
    }

    /** A restored file may reuse the inode number, but no copy preserves the change time of the lock file. */
    @Override
    public String readStorageId() throws SQLException {
        try {
            return Files.getAttribute(file, "unix:ino") + "/" + Files.getAttribute(getLockFile(), "unix:ctime");
        } catch (IOException exception) {
            throw new SQLException("cannot read the attributes of " + file + ": " + exception, exception);
        }
    }

    @Override
    public void close() throws SQLException {
        try (FileChannel unusedLock = lockChannel) {
            connection.close();
        } catch (IOException exception) {
            throw new SQLException("cannot unlock " + file + ": " + exception, exception);
        }
    }

    private Path getLockFile() throws IOException {
        return Path.of(file.toRealPath() + ".lock");
    }
}
