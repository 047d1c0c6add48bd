package org.nauset.http.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.nauset.protocol.Polling.waitUntil;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.io.ManagedSelector;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.protocol.file.NetworkAddress;

class HttpServerTest {
    private static final int MAX_CONNECTION_COUNT = 8;
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private final List<Socket> sockets = new ArrayList<>();
    private final CountDownLatch resumeSignal = new CountDownLatch(1);
    private final AtomicInteger lateUseCount = new AtomicInteger();
    private final AtomicInteger requestCount = new AtomicInteger();
    private HttpServer server;
    private ServerConnector connector;

    @BeforeEach
    void startServer() throws Exception {
        server = new HttpServer(NetworkAddress.parse("127.0.0.1:0"), null, MAX_CONNECTION_COUNT);
        Handler handler = new Handler.Abstract() {
            @Override
            public boolean handle(Request request, Response response, Callback callback) {
                requestCount.incrementAndGet();
                CompletableFuture<Void> completion = new CompletableFuture<>();
                Request watched = new Request.Wrapper(request) {
                    @Override
                    public Request getWrapped() {
                        if (completion.isDone()) {
                            lateUseCount.incrementAndGet();
                        }
                        return super.getWrapped();
                    }
                };
                ServiceHandler.completeRequest(
                        HttpReply.createText(
                                200,
                                "application/json",
                                isCrowdedQuery(request) ? HttpServer.isCrowded(request) + "\n" : "{}\n"),
                        watched,
                        response,
                        Callback.from(() -> completion.complete(null), callback));
                return true;
            }
        };
        server.startServing(handler);
        connector = (ServerConnector) handler.getServer().getConnectors()[0];
    }

    @AfterEach
    void stopServer() throws IOException {
        resumeSignal.countDown();
        for (Socket socket : sockets) {
            socket.close();
        }
        server.close();
    }

    @Test
    void idleConnectionsOfEarlierCallersDoNotExcludeANewOne() throws IOException {
        for (int index = 0; index < 2 * MAX_CONNECTION_COUNT; index++) {
            assertThat(requestBody("/")).isEqualTo("{}");
        }
    }

    @Test
    void connectionsThatSendNothingDoNotExcludeANewCaller() throws IOException {
        for (int index = 0; index < MAX_CONNECTION_COUNT + 2; index++) {
            openSocket();
        }
        assertThat(requestBody("/")).isEqualTo("{}");
    }

    @Test
    void persistentConnectionsStayOpenWhileFurtherOnesAreClosed() throws IOException {
        int persistentCount = MAX_CONNECTION_COUNT - 1;
        for (int index = 0; index < persistentCount; index++) {
            assertThat(requestBody("/")).isEqualTo("{}");
        }
        List<Socket> persistentSockets = List.copyOf(sockets);
        Socket furtherSocket = openSocket();
        waitForEndPoint(furtherSocket).setIdleTimeout(TIMEOUT.toMillis());

        assertThat(persistentSockets).noneMatch(Socket::isClosed);
        for (Socket socket : persistentSockets) {
            writeRequest(socket, "/is_crowded");
            assertThat(readBody(socket)).isEqualTo("false");
        }
        writeRequest(furtherSocket, "/is_crowded");
        assertThat(readBody(furtherSocket)).isEqualTo("true");
        assertThat(sockets).filteredOn(Socket::isClosed).containsExactly(furtherSocket);
    }

    @Test
    void closedPersistentConnectionReturnsItsPermit() throws IOException {
        for (int index = 0; index < 2 * MAX_CONNECTION_COUNT; index++) {
            assertThat(requestBody("/")).isEqualTo("{}");
            assertThat(sockets.getLast().isClosed()).isFalse();
            sockets.getLast().close();
            waitUntil(
                    "the connection is closed",
                    TIMEOUT,
                    () -> connector.getConnectedEndPoints().isEmpty());
        }
    }

    @ParameterizedTest
    // The second timeout exceeds the one that follows the refusal.
    @CsvSource({"0, 50", "1, 2100"})
    void requestThatCrossesTheIdleTimeoutIsRefusedWithoutEffect(int earlierRequestCount, int timeoutMillis)
            throws IOException {
        Socket socket = openSocket();
        for (int index = 0; index < earlierRequestCount; index++) {
            writeRequest(socket, "/");
            assertThat(readBody(socket)).isEqualTo("{}");
        }
        EndPoint endPoint = waitForEndPoint(socket);
        endPoint.setIdleTimeout(timeoutMillis);
        waitUntil("the idle timeout has expired", TIMEOUT, endPoint::isOutputShutdown);

        writeRequest(socket, "/");

        waitUntil("the connection is closed", TIMEOUT, () -> !endPoint.isOpen());
        assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
                .startsWith("HTTP/1.1 503 ")
                .contains("\r\nConnection: close\r\n", "\r\n\r\n{\"error\":\"unavailable\"");
        assertThat(requestCount).hasValue(earlierRequestCount);
    }

    @Test
    void idleTimeoutSparesARequestThatTheServerHasNotRead() throws Exception {
        Socket socket = openSocket();
        EndPoint endPoint = waitForEndPoint(socket);
        EndPoint silentEndPoint = waitForEndPoint(openSocket());
        suspendSelectors();
        writeRequest(socket, "/");
        Socket serverSocket = ((SocketChannel) endPoint.getTransport()).socket();
        waitUntil(
                "the request has arrived",
                TIMEOUT,
                () -> assertDoesNotThrow(() -> serverSocket.getInputStream().available()) > 0);

        endPoint.setIdleTimeout(1);
        silentEndPoint.setIdleTimeout(2);
        waitUntil("the later timeout has expired", TIMEOUT, () -> !silentEndPoint.isFillInterested());
        // On the scheduler's only thread, no check of the short timeout is in progress.
        CompletableFuture.runAsync(
                        () -> endPoint.setIdleTimeout(TIMEOUT.toMillis()),
                        task -> connector.getScheduler().schedule(task, Duration.ZERO))
                .join();
        resumeSignal.countDown();

        assertThat(readBody(socket)).isEqualTo("{}");
    }

    @Test
    void persistentResponseRestoresTheFullIdleTimeout() throws IOException {
        Socket socket = openSocket();
        EndPoint endPoint = waitForEndPoint(socket);
        endPoint.setIdleTimeout(connector.getIdleTimeout() / 2);

        writeRequest(socket, "/");

        assertThat(readBody(socket)).isEqualTo("{}");
        assertThat(endPoint.getIdleTimeout()).isEqualTo(connector.getIdleTimeout());
    }

    @Test
    void closedConnectionsCountUntilTheirDescriptorsAreReleased() throws Exception {
        // Below the count at which the idle timeout is short.
        int closedCount = MAX_CONNECTION_COUNT / 2;
        for (int index = 0; index < closedCount; index++) {
            waitForEndPoint(openSocket());
        }
        NetworkConnectionLimit limit = connector.getServer().getBean(NetworkConnectionLimit.class);
        suspendSelectors();
        connector.getConnectedEndPoints().forEach(EndPoint::close);
        waitUntil("the connections are closed", TIMEOUT, () -> limit.getNetworkConnectionCount() == 0);

        for (int index = 0; index < MAX_CONNECTION_COUNT; index++) {
            writeRequest(openSocket(), "/");
        }
        int expectedCount = MAX_CONNECTION_COUNT - closedCount;
        waitUntil(
                "the free descriptors are used",
                TIMEOUT,
                () -> limit.getPendingNetworkConnectionCount() >= expectedCount);

        assertThat(limit.getPendingNetworkConnectionCount()).isEqualTo(expectedCount);
        resumeSignal.countDown();
        for (Socket socket : sockets.subList(closedCount, sockets.size())) {
            assertThat(readBody(socket)).isEqualTo("{}");
        }
    }

    @Test
    void stalledBodyEndsItsConnectionWithoutAUseOfTheCompletedRequest() throws IOException {
        Socket socket = openSocket();
        socket.getOutputStream()
                .write("PUT / HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\n\r\nab".getBytes(StandardCharsets.UTF_8));
        assertThat(readBody(socket)).isEqualTo("{}");
        waitForEndPoint(socket).setIdleTimeout(50);

        assertThat(socket.getInputStream().read()).isEqualTo(-1);
        server.close();
        assertThat(lateUseCount).hasValue(0);
    }

    @Test
    void namesTheCauseOfAnInvalidPath() throws IOException {
        assertThat(requestBody("/a%zz")).contains("malformed", "Bad Request: ");
    }

    @ParameterizedTest
    @ValueSource(strings = {"User-Agent: ", "Content-Length: 100000\r\n\r\n"})
    void slowBytesKeepNoUnauthenticatedConnectionOpen(String headerEnd) throws IOException {
        Socket socket = openSocket();
        socket.setTcpNoDelay(true);
        EndPoint endPoint = waitForEndPoint(socket);
        socket.getOutputStream().write(("PUT / HTTP/1.1\r\nHost: x\r\n" + headerEnd).getBytes(StandardCharsets.UTF_8));

        waitUntil("the connection is closed", TIMEOUT, () -> {
            // A complete header restores the default.
            endPoint.setIdleTimeout(300);
            try {
                socket.getOutputStream().write('a');
            } catch (IOException reset) {
                return true;
            }
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
            return !endPoint.isOpen();
        });
    }

    private static boolean isCrowdedQuery(Request request) {
        return request.getHttpURI().getPath().equals("/is_crowded");
    }

    /** Like an overloaded server, reads nothing until resumeSignal. */
    private void suspendSelectors() throws InterruptedException {
        Collection<ManagedSelector> selectors = connector.getSelectorManager().getBeans(ManagedSelector.class);
        CountDownLatch runningCount = new CountDownLatch(selectors.size());
        selectors.forEach(selector -> selector.submit(_ -> {
            runningCount.countDown();
            Uninterruptibles.awaitUninterruptibly(resumeSignal);
        }));
        runningCount.await();
    }

    private EndPoint waitForEndPoint(Socket socket) {
        Predicate<EndPoint> isReading = endPoint ->
                socket.getLocalSocketAddress().equals(endPoint.getRemoteSocketAddress()) && endPoint.isFillInterested();
        waitUntil(
                "the server reads",
                TIMEOUT,
                () -> connector.getConnectedEndPoints().stream().anyMatch(isReading));
        return connector.getConnectedEndPoints().stream()
                .filter(isReading)
                .findAny()
                .orElseThrow();
    }

    private String requestBody(String path) throws IOException {
        Socket socket = openSocket();
        writeRequest(socket, path);
        return readBody(socket);
    }

    private Socket openSocket() throws IOException {
        Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), URI.create(server.getUrl()).getPort());
        sockets.add(socket);
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        return socket;
    }

    private static void writeRequest(Socket socket, String path) throws IOException {
        socket.getOutputStream()
                .write(("GET " + path + " HTTP/1.1\r\nHost: localhost\r\n\r\n").getBytes(StandardCharsets.UTF_8));
    }

    /** Like a connection pool, leaves the connection open unless the response closes it. */
    private static String readBody(Socket socket) throws IOException {
        BufferedReader reader =
                new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
        List<String> headers = reader.lines().takeWhile(line -> !line.isEmpty()).toList();
        String body = reader.readLine();
        if (headers.contains("Connection: close")) {
            socket.close();
        }
        return body;
    }
}
