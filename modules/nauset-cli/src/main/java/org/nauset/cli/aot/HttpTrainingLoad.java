package org.nauset.cli.aot;

import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ConnectException;
import java.net.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import org.nauset.protocol.file.NetworkAddress;

/** The callers of a {@link TrainingRun}'s HTTP gateway. A general HTTP client would add its own classes to the cache. */
final class HttpTrainingLoad {
    private static final int CALLER_COUNT = 384;
    private static final int CONNECTIONS_PER_CALLER = 4;
    private static final int REQUESTS_PER_CONNECTION = 12;
    private static final int MAX_PAYLOAD_BYTES = 600;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);
    private static final Duration RETRY_DELAY = Duration.ofMillis(200);

    private final NetworkAddress address;
    private final Path tokenFile;

    HttpTrainingLoad(NetworkAddress address, Path tokenFile) {
        this.address = address;
        this.tokenFile = tokenFile;
    }

    /** Waits for the gateway's start, and returns when every request has a response, whatever its status. */
    void sendPayments() throws IOException, InterruptedException, ExecutionException {
        waitUntilReady();
        String token = Files.readString(tokenFile).strip();
        Callable<Boolean> caller = () -> {
            sendPaymentsOnOneConnection(token);
            return true;
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(CALLER_COUNT)) {
            for (Future<Boolean> result :
                    executor.invokeAll(Collections.nCopies(CALLER_COUNT * CONNECTIONS_PER_CALLER, caller))) {
                result.get();
            }
        }
    }

    private void waitUntilReady() throws IOException, InterruptedException {
        for (Instant deadline = Instant.now().plus(TIMEOUT);
                Instant.now().isBefore(deadline);
                Thread.sleep(RETRY_DELAY)) {
            try (Socket socket = openSocket()) {
                if (sendRequest(socket, createReader(socket), "GET /readyz", "", "")
                        .contains(" 200 ")) {
                    return;
                }
            } catch (ConnectException notBound) {
                // The next attempt follows.
            }
        }
        throw new IOException("the HTTP gateway is not ready after timeoutSeconds=" + TIMEOUT.toSeconds());
    }

    /** The first request does not wait for its outcome, and the last one repeats its key. */
    private void sendPaymentsOnOneConnection(String token) throws IOException {
        try (Socket socket = openSocket()) {
            BufferedReader reader = createReader(socket);
            String firstTarget = createTarget();
            String firstPayload = createPayload();
            sendRequest(socket, reader, firstTarget + "?wait_seconds=0", token, firstPayload);
            for (int index = 2; index < REQUESTS_PER_CONNECTION; index++) {
                sendRequest(
                        socket,
                        reader,
                        createTarget() + (index % 2 == 0 ? "?wait_seconds=60" : ""),
                        token,
                        createPayload());
            }
            sendRequest(socket, reader, firstTarget, token, firstPayload);
        }
    }

    private Socket openSocket() throws IOException {
        Socket socket = new Socket(Proxy.NO_PROXY);
        // Its port may be one that a validator of another cluster is about to bind.
        socket.setReuseAddress(true);
        socket.setSoTimeout((int) TIMEOUT.toMillis());
        socket.connect(address.resolveAddress());
        return socket;
    }

    private static BufferedReader createReader(Socket socket) throws IOException {
        return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.UTF_8));
    }

    /** Returns the status line. Every response of the gateway has a body of one line. */
    private static String sendRequest(
            Socket socket, BufferedReader reader, String methodAndTarget, String token, String body)
            throws IOException {
        String request = methodAndTarget + " HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer " + token
                + "\r\nContent-Length: " + body.length() + "\r\n\r\n" + body;
        socket.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
        List<String> head = reader.lines().takeWhile(line -> !line.isEmpty()).toList();
        if (reader.readLine() == null) {
            throw new EOFException("the HTTP gateway has not answered request=" + methodAndTarget);
        }
        return head.getFirst();
    }

    private static String createTarget() {
        return "PUT /v1/instructions/" + UUID.randomUUID();
    }

    private static String createPayload() {
        return "x".repeat(ThreadLocalRandom.current().nextInt(1, MAX_PAYLOAD_BYTES));
    }
}
