package org.nauset.gateway;

import java.nio.file.Path;
import java.time.Duration;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.gateway.internal.journal.JournalContext;
import org.nauset.gateway.internal.journal.SqlJournalPort;
import org.nauset.gateway.internal.migration.EpochHistory;
import org.nauset.gateway.internal.port.RequestSecret;
import org.nauset.gateway.internal.store.Database;
import org.nauset.gateway.internal.store.PostgresDatabase;
import org.nauset.gateway.internal.store.PostgresUrl;
import org.nauset.gateway.internal.store.SqliteDatabase;

/** Where a durable gateway keeps its journal, and for how long. Immutable. */
public final class JournalSettings {
    public static final Duration DEFAULT_KEY_RETENTION = Duration.ofDays(7);
    private static final Duration MAX_KEY_RETENTION = Duration.ofDays(36_500);
    /** 8 MiB. */
    private static final int MIN_KEY_CAPACITY = 1 << 22;

    final Database.Connector connector;
    final Duration keyRetention;

    JournalSettings(Database.Connector connector, Duration keyRetention) {
        this.connector = connector;
        this.keyRetention = keyRetention;
    }

    /** An embedded database for one instance. The directory must exist, on a local disk. */
    public static JournalSettings createForSqlite(Path file) {
        return new JournalSettings(identity -> new SqliteDatabase(file), DEFAULT_KEY_RETENTION);
    }

    /** A database that an active instance and its standbys share. All must connect as the same user. */
    public static JournalSettings createForPostgres(String jdbcUrl) {
        PostgresUrl url = new PostgresUrl(jdbcUrl);
        return new JournalSettings(identity -> new PostgresDatabase(url, identity), DEFAULT_KEY_RETENTION);
    }

    /** A key is remembered for at least this long after its outcome. After that it counts as new. */
    public JournalSettings withKeyRetention(Duration retention) {
        if (retention.isNegative() || retention.isZero() || retention.compareTo(MAX_KEY_RETENTION) > 0) {
            throw new IllegalArgumentException(
                    "keyRetention=" + retention + "; expected above 0 and at most 100 years");
        }
        return new JournalSettings(connector, retention);
    }

    SqlJournalPort createPort(ClientContext client, Credentials credentials, RequestSecret secret) {
        // Any other key's first receipt is its enrolment.
        boolean isInGenesis = client.getGenesis()
                .initialClients()
                .contains(credentials.getCaller().toIdentity());
        return new SqlJournalPort(
                connector,
                new JournalContext(
                        client.getSigningContext().clusterId(),
                        credentials.getClientId(),
                        isInGenesis ? 0 : 1,
                        secret,
                        new EpochHistory(client::getEpochChain, client.getVerifier()),
                        MIN_KEY_CAPACITY));
    }
}
