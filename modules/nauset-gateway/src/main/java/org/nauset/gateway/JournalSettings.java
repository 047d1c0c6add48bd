package org.nauset.gateway;

import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import org.nauset.gateway.internal.journal.Database;
import org.nauset.gateway.internal.journal.PostgresDatabase;
import org.nauset.gateway.internal.journal.SqliteDatabase;
import org.nauset.protocol.encoding.Digest;

/** Where a durable gateway keeps its journal, and for how long. Immutable. */
public final class JournalSettings {
    public static final Duration DEFAULT_KEY_RETENTION = Duration.ofDays(7);
    private static final Duration MAX_KEY_RETENTION = Duration.ofDays(36_500);

    @FunctionalInterface
    interface DatabaseOpener {
        Database openDatabase(Digest gatewayId) throws SQLException;
    }

    final DatabaseOpener opener;
    final Duration keyRetention;

    JournalSettings(DatabaseOpener opener, Duration keyRetention) {
        this.opener = opener;
        this.keyRetention = keyRetention;
    }

    /** An embedded database for one instance. The directory must exist, on a local disk. */
    public static JournalSettings createForSqlite(Path file) {
        return new JournalSettings(gatewayId -> new SqliteDatabase(file), DEFAULT_KEY_RETENTION);
    }

    /** A database that an active instance and its standbys share. All must connect as the same user. */
    public static JournalSettings createForPostgres(String jdbcUrl) {
        if (!PostgresDatabase.isValidUrl(jdbcUrl)) {
            // The value may hold a password.
            throw new IllegalArgumentException(
                    "the journal URL is invalid; expected jdbc:postgresql://HOST:PORT/DATABASE?user=NAME");
        }
        return new JournalSettings(gatewayId -> new PostgresDatabase(jdbcUrl, gatewayId), DEFAULT_KEY_RETENTION);
    }

    /** A key is remembered for at least this long after its outcome. After that it counts as new. */
    public JournalSettings withKeyRetention(Duration retention) {
        if (retention.isNegative() || retention.isZero() || retention.compareTo(MAX_KEY_RETENTION) > 0) {
            throw new IllegalArgumentException(
                    "keyRetention=" + retention + "; expected above 0 and at most 100 years");
        }
        return new JournalSettings(opener, retention);
    }
}
