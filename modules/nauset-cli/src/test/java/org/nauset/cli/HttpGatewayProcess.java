package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Consumer;

/** One {@code nauset gateway serve} process at a time, with its state and output under a directory. */
final class HttpGatewayProcess implements AutoCloseable {
    private final HttpClient httpClient =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    private final Path directory;
    private final Path configFile;
    private final String listenAddress;
    private Process process;

    /** The one that requests carry. */
    String token = "";

    String traceparent = "";

    HttpGatewayProcess(Path directory, Path configFile, String listenAddress) {
        this.directory = directory;
        this.configFile = configFile;
        this.listenAddress = listenAddress;
    }

    /** Returns once the gateway is ready. */
    void startProcess() throws IOException {
        startProcess(builder -> {});
    }

    void startProcess(Consumer<ProcessBuilder> customizer) throws IOException {
        Path stateDirectory = directory.resolve("state");
        ProcessBuilder builder = CommandResult.createProcessBuilder(
                directory.resolve("gateway"),
                "gateway",
                "serve",
                "--config",
                configFile,
                "--state-dir",
                stateDirectory,
                "--listen",
                listenAddress);
        customizer.accept(builder);
        process = builder.start();
        HttpRequest probe = HttpRequest.newBuilder(URI.create("http://" + listenAddress + "/readyz"))
                .build();
        for (int attemptIndex = 0;
                httpClient
                        .sendAsync(probe, HttpResponse.BodyHandlers.discarding())
                        .handle((response, failure) -> failure != null || response.statusCode() != 200)
                        .join();
                attemptIndex++) {
            assertThat(process.isAlive() && attemptIndex < 2400)
                    .as(Files.readString(directory.resolve("gateway/stderr")))
                    .isTrue();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
        }
        token = Files.readString(stateDirectory.resolve("token")).strip();
    }

    void killProcess() {
        if (process != null) {
            process.destroyForcibly().onExit().join();
        }
    }

    /** @param key without a query, the request waits for the outcome */
    JsonNode sendRequest(String method, String key, String body, int expectedStatusCode) throws Exception {
        URI uri = URI.create(
                "http://" + listenAddress + "/v1/instructions/" + key + (key.contains("?") ? "" : "?wait_seconds=60"));
        HttpResponse<String> response = httpClient.send(
                HttpRequest.newBuilder(uri)
                        .header("Authorization", "Bearer " + token)
                        .header("traceparent", traceparent)
                        .method(method, HttpRequest.BodyPublishers.ofString(body))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(expectedStatusCode);
        return new ObjectMapper().readTree(response.body());
    }

    @Override
    public void close() {
        killProcess();
        httpClient.close();
    }
}
