import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.Credentials;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Outcome;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.file.JsonDocuments;

/**
 * Sends payments with random UUID keys to an HTTP gateway on a fixed schedule, and prints their latencies from that
 * schedule. Arguments: PORT TOKEN_FILE RATE WARMUP_SECONDS MEASURED_SECONDS [GATEWAY_CONFIG]. With the last, a plain gateway
 * offers the same load at the same time, and gets a second line. PORT 0 omits the HTTP load.
 */
public final class LoadGenerator {
    private static final int PAYLOAD_BYTES = Integer.getInteger("payload_bytes", 300);
    private static final Pattern RETRIED_BODY = Pattern.compile("\"(status|error)\":\"(pending|overloaded|unavailable)\"");
    private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
    /** By default the gateway's persistent ones. A further payment waits, which counts as latency, instead of exhausting the file descriptors. */
    private static final int MAX_CONNECTION_COUNT = Integer.getInteger("connection_count", 16_384);

    private static final long FAILED = Long.MAX_VALUE;

    record Summary(
            long finalCount,
            long measuredFailureCount,
            Map<String, Long> failureCountsByCause,
            double p50Millis,
            double p99Millis,
            double maxMillis) {}

    /** The sender's future fails unless the payment is final. */
    record Load(Function<String, CompletableFuture<Void>> sender, long[] latencyNanos, Map<String, Long> failureCountsByCause) {
        Load(Function<String, CompletableFuture<Void>> sender, int totalCount) {
            this(sender, new long[totalCount], new ConcurrentHashMap<>());
        }

        Summary summarizeLatencies(int warmupCount) {
            long[] measured = Arrays.stream(latencyNanos).skip(warmupCount).sorted().toArray();
            return new Summary(
                    Arrays.stream(latencyNanos).filter(nanos -> nanos != FAILED).count(),
                    Arrays.stream(measured).filter(nanos -> nanos == FAILED).count(),
                    failureCountsByCause,
                    measured[measured.length / 2] / 100_000 / 10.0,
                    measured[measured.length / 100 * 99] / 100_000 / 10.0,
                    measured[measured.length - 1] / 100_000 / 10.0);
        }
    }

    /** One request at a time per connection, on a virtual thread. It needs a fraction of a general client's CPU time. */
    record HttpSender(int port, String token, Deque<Connection> idleConnections, Semaphore connectionPermits) {
        record Connection(Socket socket, BufferedReader reader) {
            String readLine() throws IOException {
                String line = reader.readLine();
                if (line == null) {
                    throw new EOFException("the gateway has closed the connection without a response");
                }
                return line;
            }
        }

        /** Repeats the request after 202, 429 and 503, as a caller must. */
        void sendPayment(String key) {
            String body = sendRequest(key);
            while (RETRIED_BODY.matcher(body).find()) {
                LockSupport.parkNanos(RETRY_DELAY.toNanos());
                body = sendRequest(key);
            }
            if (!body.contains("\"status\":\"final\"")) {
                throw new IllegalStateException(body.replace(key, "KEY"));
            }
        }

        private String sendRequest(String key) {
            connectionPermits.acquireUninterruptibly();
            try {
                Connection connection = idleConnections.pollFirst();
                if (connection == null) {
                    Socket socket = new Socket(InetAddress.getLoopbackAddress(), port);
                    connection = new Connection(
                            socket, new BufferedReader(new InputStreamReader(socket.getInputStream()), 2048));
                }
                String request = "PUT /v1/instructions/" + key + "?wait_seconds=60 HTTP/1.1\r\nHost: localhost\r\n"
                        + "Authorization: Bearer " + token + "\r\nContent-Length: " + PAYLOAD_BYTES + "\r\n\r\n";
                connection.socket.getOutputStream().write((request + createPayload(key)).getBytes(StandardCharsets.UTF_8));
                boolean isPersistent = true;
                for (String line = connection.readLine(); !line.isEmpty(); line = connection.readLine()) {
                    isPersistent &= !line.equals("Connection: close");
                }
                String body = connection.readLine();
                if (isPersistent) {
                    idleConnections.addFirst(connection);
                } else {
                    connection.socket.close();
                }
                return body;
            } catch (IOException exception) {
                throw new UncheckedIOException(exception);
            } finally {
                connectionPermits.release();
            }
        }
    }

    public static void main(String[] arguments) throws Exception {
        int port = Integer.parseInt(arguments[0]);
        int rate = Integer.parseInt(arguments[2]);
        int warmupCount = rate * Integer.parseInt(arguments[3]);
        int totalCount = warmupCount + rate * Integer.parseInt(arguments[4]);
        List<Load> loads = new ArrayList<>();
        if (port != 0) {
            HttpSender http = new HttpSender(
                    port, Files.readString(Path.of(arguments[1])).strip(), new ConcurrentLinkedDeque<>(), new Semaphore(MAX_CONNECTION_COUNT));
            loads.add(new Load(key -> CompletableFuture.runAsync(() -> http.sendPayment(key), Thread::startVirtualThread), totalCount));
        }
        if (arguments.length > 5) {
            loads.add(new Load(openPlainSender(ClientConfig.read(Path.of(arguments[5]))), totalCount));
        }
        CountDownLatch remainingCount = new CountDownLatch(loads.size() * totalCount);
        long startNanos = System.nanoTime();
        for (int nextIndex = 0; nextIndex < totalCount; nextIndex++) {
            int index = nextIndex;
            long dueNanos = startNanos + index * 1_000_000_000L / rate;
            while (System.nanoTime() < dueNanos) {
                LockSupport.parkNanos(dueNanos - System.nanoTime());
            }
            for (Load load : loads) {
                load.sender.apply(UUID.randomUUID().toString()).whenComplete((result, failure) -> {
                    load.latencyNanos[index] = failure == null ? System.nanoTime() - dueNanos : FAILED;
                    if (failure != null) {
                        load.failureCountsByCause.merge(failure.getCause().toString().replaceAll("[0-9]+", "N"), 1L, Long::sum);
                    }
                    remainingCount.countDown();
                });
            }
        }
        remainingCount.await();
        loads.forEach(load -> System.out.println(JsonDocuments.formatDocument(load.summarizeLatencies(warmupCount), false)));
    }

    private static Function<String, CompletableFuture<Void>> openPlainSender(ClientConfig config) {
        ClientContext context = ClientContext.open(config);
        Credentials credentials = config.readCredentials(CallerRole.GATEWAY);
        GatewayStart start = GatewayStart.discover(context, credentials, Duration.ofSeconds(30));
        Gateway gateway = Gateway.open(context, credentials, GatewaySettings.fromConfig(config), start, receipt -> {});
        return key -> CompletableFuture.completedFuture(createPayload(key).getBytes(StandardCharsets.UTF_8))
                .thenCompose(payload -> gateway.submit(Bytes.wrap(payload)).outcome())
                .thenAccept(outcome -> {
                    if (outcome.status() != Outcome.Status.FINAL) {
                        throw new IllegalStateException("status=" + outcome.status());
                    }
                });
    }

    private static String createPayload(String key) {
        return key + ".".repeat(PAYLOAD_BYTES - key.length());
    }
}
