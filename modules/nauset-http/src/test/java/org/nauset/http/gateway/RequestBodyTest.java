package org.nauset.http.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.gateway.DurableGateway;
import org.nauset.gateway.DurableStatus;
import org.nauset.gateway.JournalSettings;
import org.nauset.http.server.BearerToken;
import org.nauset.http.server.HttpServer;
import org.nauset.http.server.ServiceHandler;
import org.nauset.protocol.file.NetworkAddress;

/** Requests whose body or outcome is still outstanding. */
class RequestBodyTest {
    private static final int MAX_BODY_BYTES = 100;
    private static final String OTHER_TOKEN = "a".repeat(64);

    @TempDir
    Path directory;

    private final AtomicLong nowNanos = new AtomicLong();
    private final AtomicLong chunkCount = new AtomicLong();
    private FakeCluster cluster;
    private DurableGateway gateway;
    private HttpServer server;
    private BearerToken tokens;
    private String token;

    @BeforeEach
    void startGateway() throws Exception {
        cluster = new FakeCluster(4, 1);
        gateway = DurableGateway.open(
                cluster.getContext(),
                cluster.getGatewayCredentials(0),
                GatewaySettings.DEFAULTS,
                JournalSettings.createForSqlite(directory.resolve("journal.sqlite")));
        tokens = BearerToken.readOrCreate(directory);
        token = Files.readString(directory.resolve("token")).strip();
        server = new HttpServer(NetworkAddress.parse("127.0.0.1:0"), null, 64);
        server.startServing(new ServiceHandler(
                new GatewayService(
                        gateway,
                        false,
                        new BodyBudget(MAX_BODY_BYTES, this::readNanoClock),
                        SealingExecutor.createWithThreadPool()),
                tokens));
        FakeCluster.waitUntil(() -> gateway.getStatus().phase() == DurableStatus.Phase.ACTIVE);
    }

    @AfterEach
    void stopGateway() {
        server.close();
        gateway.close();
        cluster.close();
    }

    @Test
    void refusesABodyWhileOthersHoldTheMemory() throws IOException {
        cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.CENSOR));
        try (Socket waiting = beginRequest("PUT", "k0?wait_seconds=60", MAX_BODY_BYTES, "")) {
            waiting.getOutputStream().write(new byte[MAX_BODY_BYTES]);
            FakeCluster.waitUntil(() -> gateway.getStatus().pendingCount() == 1);
            nowNanos.set(TimeUnit.HOURS.toNanos(1));

            assertThat(sendRequest("PUT", "k1?wait_seconds=0", "pay")).isEqualTo(429);

            cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.HONEST));
            assertThat(readStatusCode(openReader(waiting))).isEqualTo(200);
        }
        assertThat(sendRequest("PUT", "k1?wait_seconds=60", "x".repeat(MAX_BODY_BYTES)))
                .isEqualTo(200);
    }

    @ParameterizedTest
    @CsvSource({"1, 1000, false", "1, 1200, true", "99, 10000, false", "99, 11000, true"})
    void slowBodyLosesItsMemoryToAnotherRequest(int sentBytes, long elapsedMillis, boolean isEvicted)
            throws IOException {
        try (Socket slow = beginRequest("PUT", "k0?wait_seconds=60", MAX_BODY_BYTES, "")) {
            slow.getOutputStream().write(new byte[sentBytes]);
            FakeCluster.waitUntil(() -> chunkCount.get() > 0);
            nowNanos.set(TimeUnit.MILLISECONDS.toNanos(elapsedMillis));

            assertThat(sendRequest("PUT", "k1?wait_seconds=60", "pay")).isEqualTo(isEvicted ? 200 : 429);

            slow.getOutputStream().write(new byte[MAX_BODY_BYTES - sentBytes]);
            assertThat(readStatusCode(openReader(slow))).isEqualTo(isEvicted ? 429 : 200);
        }
        assertThat(sendRequest("GET", "k0", "")).isEqualTo(isEvicted ? 404 : 200);
    }

    @Test
    void paysNothingForATokenThatIsRemovedBeforeTheBodyEnds() throws Exception {
        try (Socket socket = beginRequest("PUT", "k0", 3, "Expect: 100-continue\r\n")) {
            BufferedReader reader = openReader(socket);
            assertThat(readStatusCode(reader)).isEqualTo(100);
            reader.readLine();

            replaceToken();
            socket.getOutputStream().write("pay".getBytes(UTF_8));

            assertThat(readStatusCode(reader)).isEqualTo(401);
        }
        assertThat(sendRequest("GET", "k0", "")).isEqualTo(404);
    }

    @Test
    void answersAPaymentThatPrecededTheRemovalOfItsTokenButNoWaitingQuery() throws Exception {
        cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.CENSOR));
        try (Socket payment = beginRequest("PUT", "k0?wait_seconds=60", 1, "")) {
            payment.getOutputStream().write(0);
            FakeCluster.waitUntil(() -> gateway.getStatus().pendingCount() == 1);
            try (Socket query = beginRequest("GET", "k0?wait_seconds=60", 0, "")) {
                assertThat(sendRequest("GET", "k0", "")).isEqualTo(202);

                replaceToken();
                cluster.getValidators().forEach(validator -> validator.setBehavior(Behavior.HONEST));

                assertThat(readStatusCode(openReader(payment))).isEqualTo(200);
                assertThat(readStatusCode(openReader(query))).isEqualTo(401);
            }
        }
    }

    private long readNanoClock() {
        long nanos = nowNanos.get();
        chunkCount.incrementAndGet();
        return nanos;
    }

    private void replaceToken() throws IOException {
        token = OTHER_TOKEN;
        Files.writeString(directory.resolve("token"), token);
        tokens.reloadFile(Instant.now());
    }

    private int sendRequest(String method, String target, String body) throws IOException {
        try (Socket socket = beginRequest(method, target, body.length(), "")) {
            socket.getOutputStream().write(body.getBytes(UTF_8));
            return readStatusCode(openReader(socket));
        }
    }

    private Socket beginRequest(String method, String target, int bodyBytes, String furtherHeaders) throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), URI.create(server.getUrl()).getPort());
        socket.getOutputStream()
                .write(
                        "%s /v1/instructions/%s HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Length: %s\r\n%s\r\n"
                                .formatted(method, target, token, bodyBytes, furtherHeaders)
                                .getBytes(UTF_8));
        return socket;
    }

    private static BufferedReader openReader(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
    }

    private static int readStatusCode(BufferedReader reader) throws IOException {
        return Integer.parseInt(reader.readLine().split(" ", -1)[1]);
    }
}
