package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.client.fake.FakeCluster;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.protocol.grpc.ErrorCode;

/** Needs the PostgreSQL server programs. Each journal is a database. */
class PostgresGatewayTest extends DurableGatewayContract {
    private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();
    private static Process server;
    private static int port;

    private final Map<String, String> databasesByName = new HashMap<>();

    @BeforeAll
    static void startServer(@TempDir Path directory) throws IOException {
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = socket.getLocalPort();
        }
        Path logFile = directory.resolve("log");
        server = new ProcessBuilder(
                        "../../scripts/run-postgres", directory.resolve("data").toString(), String.valueOf(port))
                .redirectErrorStream(true)
                .redirectOutput(logFile.toFile())
                .start();
        FakeCluster.waitUntil(() -> !server.isAlive() || isAcceptingConnections());
        assertThat(server.isAlive()).as(Files.readString(logFile)).isTrue();
    }

    @AfterAll
    static void stopServer() throws InterruptedException {
        server.destroy();
        assertThat(server.waitFor(FakeCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .isTrue();
    }

    @Override
    JournalSettings getJournal(String name) throws SQLException {
        if (!databasesByName.containsKey(name)) {
            createDatabase(name, "template0");
        }
        return JournalSettings.createForPostgres(formatUrl(databasesByName.get(name)));
    }

    /** Creates the table again, as restoring a dump does. checks/gateway/exactly_once.py promotes a replica. */
    @Override
    void copyJournal(String sourceName, String targetName) throws SQLException {
        createDatabase(targetName, databasesByName.get(sourceName));
        executeSql(databasesByName.get(targetName), """
                ALTER TABLE nauset_gateway RENAME TO dump;
                CREATE TABLE nauset_gateway (LIKE dump INCLUDING ALL);
                INSERT INTO nauset_gateway SELECT * FROM dump
                """);
    }

    @Test
    void standbyReplacesAnInstanceThatFreezesInsideATransaction() throws Exception {
        FaultyDatabase.Faults faults = new FaultyDatabase.Faults();
        JournalSettings journal = getJournal("a");
        DurableGateway former = openGateway(
                new JournalSettings(
                        id -> new FaultyDatabase(journal.opener.openDatabase(id), faults), journal.keyRetention),
                0);
        waitForPhase(former, Phase.ACTIVE);
        DurableGateway standby = openGateway(journal, 0);
        assertThat(standby.getStatus().phase()).isEqualTo(Phase.STANDBY);
        assertRefused(standby.find("k0"), ErrorCode.UNAVAILABLE);

        faults.resumeSignal = new CountDownLatch(1);
        CompletableFuture<DurableSubmission> frozenReply = former.submit("k1", FakeCluster.createPayload(1));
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

    private void createDatabase(String name, String template) throws SQLException {
        databasesByName.put(name, "journal" + DATABASE_COUNT.incrementAndGet());
        executeSql("postgres", "CREATE DATABASE " + databasesByName.get(name) + " TEMPLATE " + template);
    }

    private static boolean isAcceptingConnections() {
        try {
            executeSql("postgres", "SELECT 1");
            return true;
        } catch (SQLException exception) {
            return false;
        }
    }

    private static void executeSql(String database, String sql) throws SQLException {
        try (Connection connection = DriverManager.getConnection(formatUrl(database));
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static String formatUrl(String database) {
        return "jdbc:postgresql://127.0.0.1:" + port + "/" + database + "?user=nauset";
    }
}
