package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.cli.observer.ObservedCluster;
import org.nauset.protocol.Polling;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.peer.LoopbackPorts;

/** Scrapes every kind of process after one sealed payment, because some series appear only with their first event. */
class MetricsReferenceTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(4);
    private static final Pattern HELP_AND_TYPE = Pattern.compile("# HELP (nauset_\\w+) (.*)\n# TYPE \\1 (\\w+)");

    /** Numbers, such as indexes and status codes, do not match. */
    private static final Pattern NAMED_VALUE = Pattern.compile("[a-z_]+");

    private static final Pattern LABEL = Pattern.compile("(\\w+)=\"([^\"]*)\"");

    /** The values of these labels depend on the process and its configuration. */
    private static final Set<String> OPEN_LABELS = Set.of("member", "pool", "directory");

    @AutoClose
    private final HttpClient httpClient = HttpClient.newHttpClient();

    @Test
    void pageMatchesTheExportedMetrics(@TempDir Path directory) throws Exception {
        int basePort = LoopbackPorts.reservePorts(2);
        String gatewayAddress = "127.0.0.1:" + basePort;
        try (ObservedCluster cluster = new ObservedCluster(directory.resolve("cluster"));
                HttpGatewayProcess gateway =
                        new HttpGatewayProcess(directory, cluster.layout.getGatewayConfigFile(0), gatewayAddress)) {
            cluster.startValidators(Map.of());
            cluster.startObserver();
            gateway.startProcess();
            CommandResult.runCommand(
                            directory,
                            "",
                            "member",
                            "publish-key",
                            "--config=" + directory.resolve("cluster/members/0/member.toml"),
                            "--keyring=" + directory.resolve("keyring"))
                    .assertSuccess();
            gateway.sendRequest("PUT", "a?wait_seconds=60&recipients=index:0", "pay", 200);

            SortedMap<String, String> validatorRows =
                    scrapeRows(ValidatorConfig.read(cluster.layout.getValidatorConfigFile(0))
                            .network()
                            .metricsListenAddress()
                            .toString());
            SortedMap<String, String> observerRows = scrapeRows(
                    cluster.readObserverConfig().metricsListenAddress().toString());
            observerRows.keySet().removeAll(validatorRows.keySet());
            ReferencePages.assertPageIsCurrent(
                    "metrics.md",
                    "Metrics",
                    formatPage(
                            formatTable(validatorRows),
                            formatTable(observerRows),
                            formatTable(scrapeServiceRows(gatewayAddress)),
                            formatTable(scrapeReaderRows(directory, "127.0.0.1:" + (basePort + 1)))));
        }
    }

    private SortedMap<String, String> scrapeReaderRows(Path directory, String address) throws IOException {
        Process reader = CommandResult.createProcessBuilder(
                        directory.resolve("reader"),
                        "reader",
                        "serve",
                        "--config=" + directory.resolve("cluster/reader.toml"),
                        "--keyring=" + directory.resolve("keyring"),
                        "--state-dir=" + directory.resolve("reader"),
                        "--listen=" + address)
                .start();
        try {
            Polling.waitUntil(
                    "the reader is ready",
                    TIMEOUT,
                    () -> !requestText(address, "/readyz", "").isEmpty());
            String token = Files.readString(directory.resolve("reader/token")).strip();
            Polling.waitUntil(
                    "the inbox has the payment",
                    TIMEOUT,
                    () -> requestText(address, "/v1/inbox?from_ordinal=0&wait_seconds=10", token)
                            .contains("\"valid\""));
            return scrapeServiceRows(address);
        } finally {
            reader.destroyForcibly().onExit().join();
        }
    }

    /** A request may be recorded after its response. */
    private SortedMap<String, String> scrapeServiceRows(String address) {
        Polling.waitUntil(
                "a request is recorded",
                TIMEOUT,
                () -> requestText(address, "/metrics", "").contains("_request_duration_seconds_count"));
        return scrapeRows(address);
    }

    /** Returns the table rows by metric name. */
    private SortedMap<String, String> scrapeRows(String address) {
        String text = requestText(address, "/metrics", "");
        SortedMap<String, String> rows = new TreeMap<>();
        HELP_AND_TYPE
                .matcher(text)
                .results()
                // Micrometer adds this gauge to every histogram.
                .filter(family -> !family.group(1).endsWith("_seconds_max"))
                .forEach(family -> rows.put(
                        family.group(1),
                        "|`%s`|%s|%s|%s|\n"
                                .formatted(
                                        family.group(1),
                                        family.group(3),
                                        formatLabels(text, family.group(1)),
                                        family.group(2))));
        assertThat(rows).as(address).isNotEmpty();
        return rows;
    }

    private static String formatLabels(String text, String metricName) {
        SortedMap<String, Set<String>> valuesByLabel = new TreeMap<>();
        text.lines()
                .filter(line -> line.startsWith(metricName + "{") || line.startsWith(metricName + "_count{"))
                .flatMap(line -> LABEL.matcher(line).results())
                .forEach(label -> {
                    Set<String> values = valuesByLabel.computeIfAbsent(label.group(1), _ -> new TreeSet<>());
                    if (!OPEN_LABELS.contains(label.group(1))
                            && NAMED_VALUE.matcher(label.group(2)).matches()) {
                        values.add(label.group(2));
                    }
                });
        return valuesByLabel.entrySet().stream()
                .map(label -> "`" + label.getKey() + "`"
                        + (label.getValue().isEmpty() ? "" : ": " + String.join(", ", label.getValue())))
                .collect(Collectors.joining("; "));
    }

    private static String formatTable(SortedMap<String, String> rows) {
        return "|Metric|Type|Labels|Meaning|\n|---|---|---|---|\n" + String.join("", rows.values());
    }

    /** Returns the empty string unless the status is 200. */
    private String requestText(String address, String path, String token) {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + address + path))
                .version(HttpClient.Version.HTTP_1_1)
                .header("Authorization", "Bearer " + token)
                .build();
        return httpClient
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .handle((response, failure) -> failure == null && response.statusCode() == 200 ? response.body() : "")
                .join();
    }

    private static String formatPage(Object... tables) {
        return """
                Each process serves its metrics at `/metrics`. The labels `peer`, `member` and `sender` are member indexes.
                [Monitoring](../monitoring.md) describes the alerts.

                ## Validator

                A validator also exports Micrometer's standard `jvm_` and `process_` series.

                %s
                ## Observer

                An observer exports the validator's series for heights, epochs, clients, storage and connected peers, and these.

                %s
                ## HTTP gateway

                %s
                ## HTTP reader

                %s""".formatted(tables);
    }
}
