package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.store.Database;
import org.nauset.gateway.internal.store.JournalIdentity;
import org.nauset.gateway.internal.store.PostgresDatabases;
import org.nauset.gateway.internal.store.PostgresServer;
import org.nauset.gateway.internal.store.TestDatabases;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.grpc.ErrorCode;

class PostgresGatewayTest extends GatewayFixture {
    PostgresGatewayTest() {
        product = TestDatabases.Product.POSTGRES;
    }

    /** No session can take a row lock from a frozen server process. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void standbyReplacesAFrozenServerProcessOnceThatHoldsNoRowLock(boolean hasRowLock) throws Exception {
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        first.close();
        // A wait for a row lock then shows in the status.
        ((PostgresDatabases) databases).setDefault("a", "lock_timeout = '1s'");
        try (Database holder = databases
                .getConnector("a")
                .openDatabase(new JournalIdentity(
                        Digest.ZERO, cluster.getGatewayCredentials(0).getClientId(), Bytes.EMPTY))) {
            assertThat(holder.tryLock(false)).isTrue();
            String processId = PostgresDatabases.queryValue(holder, "SELECT pg_backend_pid()");
            holder.getConnection().setAutoCommit(false);
            PostgresDatabases.queryValue(
                    holder,
                    hasRowLock
                            ? "UPDATE nauset_gateway SET generation = 0 RETURNING id"
                            : "SELECT id FROM nauset_gateway");
            startTimeout = Duration.ZERO;
            DurableGateway standby;
            PostgresServer.runShell("kill -STOP " + processId);
            try {
                DurableGateway opened = openGateway(getJournal("a"));
                standby = opened;
                if (hasRowLock) {
                    waitUntil(() -> opened.getStatus().detail().contains("lock timeout"));
                    assertRefused(standby.submit("k1", createPayload(1)), ErrorCode.UNAVAILABLE);
                } else {
                    waitForPhase(standby, Phase.ACTIVE);
                    payKeys(standby, 0, 2);
                }
            } finally {
                PostgresServer.runShell("kill -CONT " + processId);
            }
            waitForPhase(standby, Phase.ACTIVE);
            payKeys(standby, 0, 3);
            assertOrderedOnce(3);
        }
    }

    @Test
    void standbyReplacesAnInstanceThatFreezesInsideATransaction() throws Exception {
        JournalSettings journal = getJournal("a");
        ((PostgresDatabases) databases).setDefault("a", "track_activities = off");
        DurableGateway former = openGateway(addFaults(journal));
        waitForPhase(former, Phase.ACTIVE);
        DurableGateway standby = openGateway(journal);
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

    @Test
    void instanceThatStartsWithoutItsDatabaseWaitsForIt() throws Exception {
        JournalSettings journal = getJournal("a");
        // A bound socket that does not listen refuses connections.
        try (Socket reserved = new Socket()) {
            reserved.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
            JournalSettings stopped = JournalSettings.createForPostgres(
                    "jdbc:postgresql://127.0.0.1:" + reserved.getLocalPort() + "/postgres");
            AtomicInteger attemptCount = new AtomicInteger();

            DurableGateway gateway = openGateway(new JournalSettings(
                    identity ->
                            (attemptCount.incrementAndGet() <= 3 ? stopped : journal).connector.openDatabase(identity),
                    journal.keyRetention));

            waitForPhase(gateway, Phase.ACTIVE);
            payKeys(gateway, 0, 1);
        }
    }

    @Test
    void instanceWhoseDatabaseStopsAtItsFirstQueryWaitsForIt() throws Exception {
        JournalSettings journal = getJournal("a");
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            new Thread(() -> forwardUntilFirstQuery(listener)).start();
            JournalSettings stopping = JournalSettings.createForPostgres(
                    "jdbc:postgresql://127.0.0.1:" + listener.getLocalPort() + "/postgres?user=nauset&sslmode=disable");
            AtomicInteger attemptCount = new AtomicInteger();

            DurableGateway gateway = openGateway(new JournalSettings(
                    identity ->
                            (attemptCount.incrementAndGet() == 1 ? stopping : journal).connector.openDatabase(identity),
                    journal.keyRetention));

            waitForPhase(gateway, Phase.ACTIVE);
            payKeys(gateway, 0, 1);
        }
    }

    @Test
    void instanceThatStartsWithAnUnknownUserFails() {
        String url = "jdbc:postgresql://127.0.0.1:" + PostgresServer.INSTANCE.getPort() + "/postgres?user=unknown";

        assertThatThrownBy(() -> openGateway(JournalSettings.createForPostgres(url)))
                .hasMessageContaining("cannot open the journal");
    }

    /** Lets one client log in, and closes its connection when it sends a SELECT statement. */
    private static void forwardUntilFirstQuery(ServerSocket listener) {
        try (Socket client = listener.accept();
                Socket server = new Socket(InetAddress.getLoopbackAddress(), PostgresServer.INSTANCE.getPort())) {
            new Thread(new FutureTask<>(() -> server.getInputStream().transferTo(client.getOutputStream()))).start();
            byte[] buffer = new byte[8192];
            int byteCount;
            while ((byteCount = client.getInputStream().read(buffer)) > 0
                    && !new String(buffer, 0, byteCount, StandardCharsets.ISO_8859_1).contains("SELECT")) {
                server.getOutputStream().write(buffer, 0, byteCount);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }
}
