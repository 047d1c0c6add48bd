package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.contentOf;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import com.google.common.reflect.Reflection;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.client.fake.FakeCluster;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.journal.Database;
import org.nauset.gateway.internal.journal.Journal;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.grpc.ErrorCode;

/** Needs the PostgreSQL server programs. Each journal is a database. */
class PostgresGatewayTest extends DurableGatewayContract {
    private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();
    private static Process server;
    private static int port;
    private static Path dataDirectory;

    private final Map<String, String> databasesByName = new HashMap<>();

    /** Another process can bind a free port before the server does. */
    @BeforeAll
    static void startServer(@TempDir Path directory) throws IOException {
        dataDirectory = directory.resolve("data");
        Path logFile = directory.resolve("log");
        do {
            try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
                port = socket.getLocalPort();
            }
            server = new ProcessBuilder("../../scripts/run-postgres", dataDirectory.toString(), String.valueOf(port))
                    .redirectErrorStream(true)
                    .redirectOutput(logFile.toFile())
                    .start();
            waitUntil(() -> !server.isAlive() || readLog(logFile).contains("ready to accept connections"));
        } while (readLog(logFile).contains("could not bind"));
        assertThat(server.isAlive()).as(readLog(logFile)).isTrue();
    }

    /** After SIGTERM, the server would first sync the files of every test's databases. */
    @AfterAll
    static void stopServer() throws IOException, InterruptedException {
        runCommand("bash", "-c", "kill -QUIT " + server.pid());
        assertThat(server.waitFor(FakeCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .isTrue();
    }

    @Override
    JournalSettings getJournal(String name) throws SQLException {
        if (!databasesByName.containsKey(name)) {
            createDatabase(name, "template0");
        }
        JournalSettings settings = JournalSettings.createForPostgres(formatUrl(databasesByName.get(name)));
        return new JournalSettings(id -> unlockBeforeClose(settings.opener.openDatabase(id)), settings.keyRetention);
    }

    @Override
    void copyJournal(String sourceName, String targetName) throws SQLException {
        createDatabase(targetName, databasesByName.get(sourceName));
    }

    @Override
    void executeBackup(String sourceName, String targetName) throws Exception {
        createDatabase(targetName, "template0");
        String options = " -h 127.0.0.1 -p " + port + " -U nauset ";
        runCommand(
                "bash",
                "-o",
                "pipefail",
                "-c",
                "pg_dump" + options + databasesByName.get(sourceName) + " | psql -Xq -v ON_ERROR_STOP=1" + options
                        + databasesByName.get(targetName));
    }

    @Override
    String getFormat1DumpName() {
        return "format-1-postgres.sql";
    }

    @Test
    void commitFollowsTheServersSynchronousCommitUnlessItIsOff() throws Exception {
        JournalSettings settings = getJournal("a");
        try (Database database = settings.opener.openDatabase(Digest.ZERO)) {
            assertThat(database.tryLock()).isTrue();
            Journal journal =
                    createContext(settings, cluster.getGatewayCredentials(0)).openJournal(database, true, () -> {});
            executeSql("a", """
                    CREATE TABLE commits (setting TEXT);
                    CREATE FUNCTION record_commit() RETURNS trigger LANGUAGE plpgsql AS
                      'BEGIN DELETE FROM commits; INSERT INTO commits SELECT current_setting(''synchronous_commit''); RETURN NULL; END';
                    CREATE CONSTRAINT TRIGGER record_commit AFTER UPDATE ON nauset_gateway INITIALLY DEFERRED
                      FOR EACH ROW EXECUTE FUNCTION record_commit()
                    """);
            for (String setting : List.of("local", "off", "remote_apply", "on")) {
                executeSql("a", "ALTER SYSTEM SET synchronous_commit = " + setting);
                queryValue(database, "SELECT pg_reload_conf()");
                waitUntil(() -> queryValue(database, "SHOW synchronous_commit").equals(setting));
                journal.extendFence(1);
                journal.commitChanges();
                assertThat(queryValue(database, "SELECT setting FROM commits")).isEqualTo(setting.replace("off", "on"));
            }
        }
    }

    @Test
    void unfinishedRestoreOfACurrentDumpEndsTheSession() throws Exception {
        DurableGateway gateway = openActiveGateway("a");
        payAndCommitKeys(gateway, 1);
        executeSql(
                "a",
                "CREATE TABLE backup AS SELECT * FROM nauset_gateway; DELETE FROM nauset_outcomes;"
                        + " DELETE FROM nauset_gateway; INSERT INTO nauset_gateway SELECT * FROM backup");

        assertRefused(gateway.submit("k0", createPayload(0)), ErrorCode.UNAVAILABLE);
        waitUntil(() -> gateway.getStatus().detail().contains("the journal is incomplete"));
    }

    @Test
    void passwordFileAppliesToEachOfSeveralHosts(@TempDir Path directory) throws Exception {
        executeOnServer("CREATE ROLE guarded LOGIN PASSWORD 'secret'");
        Path rulesFile = dataDirectory.resolve("pg_hba.conf");
        Files.writeString(rulesFile, "host all guarded 127.0.0.1/32 scram-sha-256\n" + Files.readString(rulesFile));
        executeOnServer("SELECT pg_reload_conf()");
        String host = "127.0.0.1:" + port;
        JournalSettings settings =
                JournalSettings.createForPostgres("jdbc:postgresql://" + host + "," + host + "/postgres?user=guarded");
        waitUntil(() ->
                catchThrowable(() -> settings.opener.openDatabase(Digest.ZERO).close()) != null);

        Path passwordFile = Files.writeString(directory.resolve("pgpass"), host + ":postgres:guarded:secret\n");
        System.setProperty("org.postgresql.pgpassfile", passwordFile.toString());
        try (Database database = settings.opener.openDatabase(Digest.ZERO)) {
            assertThat(queryValue(database, "SELECT current_user")).isEqualTo("guarded");
        } finally {
            System.clearProperty("org.postgresql.pgpassfile");
        }
    }

    @Test
    void standbyReplacesAnInstanceWhoseServerProcessIsFrozen() throws Exception {
        payBesideFrozenServerProcess("SELECT generation FROM nauset_gateway");
    }

    @Test
    @ExpectedToFail("no session can take a row lock from a frozen server process")
    void standbyReplacesAnInstanceWhoseServerProcessFrozeBeforeItsCommit() throws Exception {
        payBesideFrozenServerProcess("UPDATE nauset_gateway SET generation = 0 RETURNING generation");
    }

    @Test
    void standbyReplacesAnInstanceThatFreezesInsideATransaction() throws Exception {
        FaultyDatabase.Faults faults = new FaultyDatabase.Faults();
        JournalSettings journal = getJournal("a");
        executeOnServer("ALTER DATABASE " + databasesByName.get("a") + " SET track_activities = off");
        DurableGateway former = openGateway(addFaults(journal, faults), 0);
        waitForPhase(former, Phase.ACTIVE);
        DurableGateway standby = openGateway(journal, 0);
        assertThat(standby.getStatus().phase()).isEqualTo(Phase.STANDBY);
        assertRefused(standby.find("k0"), ErrorCode.UNAVAILABLE);

        faults.resumeSignal = new CountDownLatch(1);
        CompletableFuture<DurableSubmission> frozenReply = former.submit("k1", createPayload(1));
        try {
            waitForPhase(standby, Phase.ACTIVE);
            payKeys(standby, 0, 2);
        } finally {
            faults.resumeSignal.countDown();
        }
        assertRefused(frozenReply, ErrorCode.UNAVAILABLE);
        waitForPhase(former, Phase.STANDBY);

        standby.close();
        waitForPhase(former, Phase.ACTIVE);
        payKeys(former, 0, 3);
        assertOrderedOnce(3);
    }

    private void payBesideFrozenServerProcess(String lastSql) throws Exception {
        openActiveGateway("a").close();
        // A wait for a row lock then shows in the status.
        executeOnServer("ALTER DATABASE " + databasesByName.get("a") + " SET lock_timeout = '1s'");
        try (Database holder = getJournal("a")
                .opener
                .openDatabase(cluster.getGatewayCredentials(0).getClientId())) {
            waitUntil(() -> tryLock(holder));
            String processId = queryValue(holder, "SELECT pg_backend_pid()");
            holder.getConnection().setAutoCommit(false);
            queryValue(holder, lastSql);
            runCommand("bash", "-c", "kill -STOP " + processId);
            try {
                startTimeout = Duration.ZERO;
                DurableGateway standby = openGateway(getJournal("a"), 0);
                waitUntil(() -> standby.getStatus().phase() == Phase.ACTIVE
                        || standby.getStatus().detail().contains("lock timeout"));
                payKeys(standby, 0, 1);
            } finally {
                runCommand("bash", "-c", "kill -CONT " + processId);
            }
        }
    }

    private void createDatabase(String name, String template) throws SQLException {
        databasesByName.put(name, "journal" + DATABASE_COUNT.incrementAndGet());
        executeOnServer("CREATE DATABASE " + databasesByName.get(name) + " TEMPLATE " + template);
    }

    private static String readLog(Path file) {
        return contentOf(file.toFile());
    }

    /** The server releases a closed connection's lock later, so the next instance could start as a standby. */
    private static Database unlockBeforeClose(Database database) {
        return Reflection.newProxy(Database.class, (proxy, method, arguments) -> {
            if (method.getName().equals("close")) {
                try (Statement statement = database.getConnection().createStatement()) {
                    statement.execute("ROLLBACK; SELECT pg_advisory_unlock_all()");
                } catch (SQLException exception) {
                    // A standby has ended the session, and so its lock.
                }
            }
            return FaultyDatabase.invokeMethod(database, method, arguments);
        });
    }

    private static boolean tryLock(Database database) {
        try {
            return database.tryLock();
        } catch (SQLException exception) {
            throw new AssertionError(exception);
        }
    }

    private static String queryValue(Database database, String sql) {
        try (Statement statement = database.getConnection().createStatement();
                ResultSet rows = statement.executeQuery(sql)) {
            rows.next();
            return rows.getString(1);
        } catch (SQLException exception) {
            throw new AssertionError(exception);
        }
    }

    private static void runCommand(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(process.waitFor()).as(output).isZero();
    }

    private static void executeOnServer(String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection(formatUrl("postgres"));
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static String formatUrl(String database) {
        return "jdbc:postgresql://127.0.0.1:" + port + "/" + database + "?user=nauset";
    }
}
