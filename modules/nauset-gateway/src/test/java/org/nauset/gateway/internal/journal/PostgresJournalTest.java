package org.nauset.gateway.internal.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.nauset.client.fake.FakeCluster.waitUntil;
import static org.nauset.gateway.internal.journal.SampleRows.CONTEXT;
import static org.nauset.gateway.internal.journal.SampleRows.STATE;
import static org.nauset.gateway.internal.journal.SampleRows.retakeJournal;
import static org.nauset.gateway.internal.store.PostgresDatabases.queryValue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.gateway.internal.port.HeldJournal;
import org.nauset.gateway.internal.port.JournalException;
import org.nauset.gateway.internal.port.OutcomeRow;
import org.nauset.gateway.internal.port.PendingRow;
import org.nauset.gateway.internal.store.Database;
import org.nauset.gateway.internal.store.PostgresDatabase;
import org.nauset.gateway.internal.store.PostgresDatabases;
import org.nauset.gateway.internal.store.PostgresServer;
import org.nauset.gateway.internal.store.PostgresUrl;

class PostgresJournalTest {
    private final PostgresServer server = PostgresServer.INSTANCE;
    private final PostgresDatabases databases = new PostgresDatabases();
    private SqlJournalPort holder;
    private SqlJournalPort standby;
    private HeldJournal journal;

    @BeforeEach
    void takeJournal() throws Exception {
        holder = new SqlJournalPort(databases.getConnector("a"), CONTEXT);
        standby = new SqlJournalPort(databases.getConnector("a"), CONTEXT);
        journal = SampleRows.fillJournal(holder, List.of(), List.of());
    }

    @AfterEach
    void closePorts() {
        holder.close();
        standby.close();
    }

    @Test
    void standbyReadsTheHoldersHeightAndCanReplaceIt() throws Exception {
        assertThat(standby.readHolderHeight()).isEmpty();
        assertThat(standby.tryTakeJournal(true)).isNull();
        for (long height : List.of(0L, 7L, 1L << 31, (1L << 40) + 5)) {
            journal.publishHeight(height);
            assertThat(standby.readHolderHeight()).hasValue(height);
        }
        assertThat(retakeJournal(standby)).isNull();

        assertThat(standby.tryTakeJournal(true).getState()).isEqualTo(STATE);
        assertThatThrownBy(() -> journal.commitChanges(STATE)).isInstanceOf(JournalException.class);
        assertThat(retakeJournal(holder)).isNull();
    }

    @Test
    void holderOfAnEarlierReleaseIsReplacedAtOnce() throws Exception {
        holder.releaseJournal();
        try (Connection earlier = DriverManager.getConnection(databases.getUrl("a"));
                Statement statement = earlier.createStatement()) {
            statement.execute("SELECT pg_advisory_lock(" + (CONTEXT.gatewayId().word0() & Integer.MAX_VALUE)
                    + ", 'public'::regnamespace::int)");
            statement.execute("BEGIN; UPDATE nauset_gateway SET generation = 7");
            assertThat(standby.readHolderHeight()).isEmpty();

            assertThat(standby.tryTakeJournal(false).getState()).isEqualTo(STATE);
            assertThatThrownBy(() -> statement.execute("COMMIT")).isInstanceOf(SQLException.class);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "search_path = other, public",
                "search_path = other",
                "search_path = ''",
                "default_transaction_isolation = serializable",
                "bytea_output = escape",
                "enable_indexscan = off"
            })
    void journalAndLockDoNotDependOnTheDatabasesDefaults(String assignment) throws Exception {
        databases.executeSql("a", "CREATE SCHEMA other");
        databases.setDefault("a", assignment);

        assertThat(standby.tryTakeJournal(false)).isNull();
        holder.releaseJournal();
        HeldJournal taken = standby.tryTakeJournal(false);
        assertThat(taken.getState()).isEqualTo(STATE);
        List<OutcomeRow> outcomes = SampleRows.createOutcomes(0, 3);
        taken.putOutcomes(outcomes);
        assertThat(SampleRows.findOutcomes(taken, outcomes)).containsExactlyInAnyOrderElementsOf(outcomes);
    }

    /** After a change of its collation, an index misses keys. */
    @Test
    void noIndexHasACollation() throws Exception {
        // The insert fails unless there are indexes, and none of their columns has a collation.
        databases.executeSql("a", """
                CREATE TABLE probe (collation_id OID NOT NULL CHECK (collation_id = 0));
                INSERT INTO probe SELECT max(collation_id) FROM pg_index, unnest(indcollation::oid[]) AS collation_id
                  WHERE indrelid::regclass::text LIKE 'nauset%'
                """);
    }

    @Test
    void urlSelectsAmongSeveralJournalsOfTheKey() throws Exception {
        databases.executeSql("a", "CREATE SCHEMA other; CREATE SCHEMA third");
        PostgresUrl url = new PostgresUrl(databases.getUrl("a") + "&currentSchema=other");
        try (SqlJournalPort other = new SqlJournalPort(identity -> new PostgresDatabase(url, identity), CONTEXT)) {
            assertThat(other.tryTakeJournal(false).getState()).isEqualTo(CONTEXT.createEmptyState());
        }
        assertThat(retakeJournal(holder).getState()).isEqualTo(STATE);

        databases.setDefault("a", "search_path = third");
        assertThatThrownBy(() -> retakeJournal(holder)).hasMessageContaining("expected currentSchema=NAME");
    }

    @Test
    void busyJournalReclaimsItsRemovedPendingRowsInItsOwnSchema() throws Exception {
        databases.executeSql("a", "CREATE SCHEMA other");
        PostgresUrl url = new PostgresUrl(databases.getUrl("a") + "&currentSchema=other");
        try (SqlJournalPort port = new SqlJournalPort(identity -> new PostgresDatabase(url, identity), CONTEXT);
                Database observer = new PostgresDatabase(url, CONTEXT.getIdentity())) {
            List<PendingRow> rows = SampleRows.createPendingRows(20_000);
            HeldJournal busy = SampleRows.fillJournal(port, List.of(), rows);
            busy.removePendingRows(
                    rows.stream().skip(1).map(PendingRow::getKeyDigest).toList());
            busy.commitChanges(STATE);

            // The count excludes autovacuum.
            waitUntil(() -> queryValue(observer, "SELECT pg_stat_get_vacuum_count('other.nauset_pending'::regclass)")
                    .equals("1"));
            assertThat(queryValue(observer, "SELECT count(*) FROM nauset_pending"))
                    .isEqualTo("1");
        }
    }

    @Test
    void commitFollowsTheServersSynchronousCommitUnlessItIsOff() throws Exception {
        holder.releaseJournal();
        databases.executeSql("a", """
                CREATE TABLE commits (setting TEXT);
                CREATE FUNCTION record_commit() RETURNS trigger LANGUAGE plpgsql AS
                  'BEGIN DELETE FROM commits; INSERT INTO commits SELECT current_setting(''synchronous_commit''); RETURN NULL; END';
                CREATE CONSTRAINT TRIGGER record_commit AFTER UPDATE ON nauset_gateway INITIALLY DEFERRED
                  FOR EACH ROW EXECUTE FUNCTION record_commit()
                """);
        Database database = databases.getConnector("a").openDatabase(CONTEXT.getIdentity());
        try (SqlJournalPort port = new SqlJournalPort(identity -> database, CONTEXT)) {
            HeldJournal taken = port.tryTakeJournal(false);
            for (String setting : List.of("local", "off", "remote_apply", "on")) {
                server.executeSql("ALTER SYSTEM SET synchronous_commit = " + setting);
                server.executeSql("SELECT pg_reload_conf()");
                waitUntil(() -> queryValue(database, "SHOW synchronous_commit").equals(setting));
                taken.putOutcomes(SampleRows.createOutcomes(0, 1));
                taken.commitChanges(STATE);
                assertThat(queryValue(database, "SELECT setting FROM commits")).isEqualTo(setting.replace("off", "on"));
            }
        }
    }

    @Test
    void commitWhoseWaitForTheSynchronousReplicaIsCancelledFails() throws Exception {
        databases.setDefault("a", "client_min_messages = error");
        HeldJournal taken = retakeJournal(holder);
        AtomicBoolean isCancelled = new AtomicBoolean();
        // The server applies the setting asynchronously, so the first commits may not wait.
        FutureTask<Void> commits = new FutureTask<>(() -> {
            while (!isCancelled.get()) {
                taken.putOutcomes(SampleRows.createOutcomes(0, 1));
                taken.commitChanges(STATE);
            }
            return null;
        });
        String waitingSessions =
                " FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND datname = current_database() AND backend_type = 'client backend'";
        try (Database observer = databases.getConnector("a").openDatabase(CONTEXT.getIdentity())) {
            server.executeSql("ALTER SYSTEM SET synchronous_standby_names = 'stopped_replica'");
            server.executeSql("SELECT pg_reload_conf()");
            new Thread(commits).start();
            waitUntil(() ->
                    queryValue(observer, "SELECT count(*)" + waitingSessions).equals("1"));
            isCancelled.set(true);
            queryValue(observer, "SELECT pg_cancel_backend(pid)" + waitingSessions);

            assertThatThrownBy(commits::get)
                    .cause()
                    .isInstanceOf(JournalException.class)
                    .hasMessageContaining("the commit may not be durable");
        } finally {
            server.executeSql("ALTER SYSTEM RESET synchronous_standby_names");
            server.executeSql("SELECT pg_reload_conf()");
        }
    }

    @Test
    void passwordComesFromTheUrlOrTheFileForEachOfSeveralHosts(@TempDir Path directory) throws Exception {
        server.executeSql("CREATE ROLE guarded LOGIN PASSWORD 'se&cret'");
        Path rulesFile = server.getDataDirectory().resolve("pg_hba.conf");
        Files.writeString(rulesFile, "host all guarded 127.0.0.1/32 scram-sha-256\n" + Files.readString(rulesFile));
        server.executeSql("SELECT pg_reload_conf()");
        String host = "127.0.0.1:" + server.getPort();
        String url = "jdbc:postgresql://" + host + "," + host + "/postgres?user=guarded";
        waitUntil(() -> catchThrowable(() -> queryUser(url)) != null);
        assertThat(queryUser(url.replace("?", "?password=se%26cret&"))).isEqualTo("guarded");

        Path passwordFile = Files.writeString(directory.resolve("pgpass"), host + ":postgres:guarded:se&cret\n");
        System.setProperty("org.postgresql.pgpassfile", passwordFile.toString());
        try {
            assertThat(queryUser(url)).isEqualTo("guarded");
        } finally {
            System.clearProperty("org.postgresql.pgpassfile");
        }
    }

    @Test
    void damagedIndexOfTheHeaderTableIsRebuilt() throws Exception {
        holder.releaseJournal();
        try (Connection connection = DriverManager.getConnection(databases.getUrl("a"));
                Statement statement = connection.createStatement()) {
            // The new index file is not in the server's buffers.
            statement.execute("REINDEX TABLE nauset_gateway");
            ResultSet row = statement.executeQuery("SELECT pg_relation_filepath('nauset_gateway_pkey')");
            row.next();
            Files.write(server.getDataDirectory().resolve(row.getString(1)), new byte[8192], StandardOpenOption.WRITE);
        }

        assertThat(standby.tryTakeJournal(true).getState()).isEqualTo(STATE);
    }

    private static String queryUser(String url) throws SQLException {
        try (Database database = new PostgresDatabase(new PostgresUrl(url), CONTEXT.getIdentity())) {
            return queryValue(database, "SELECT current_user");
        }
    }
}
