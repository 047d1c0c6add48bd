package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.nauset.protocol.Polling.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.LocalCluster;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.client.ClientConfig;
import org.nauset.protocol.api.CallerRole;
import org.nauset.validator.peer.LoopbackPorts;

/** Follows "Explaining one payment" in docs/monitoring.md, with every process in the JSON format. */
class LoggingProcessTest {
    private static final int VALIDATOR_PORT_COUNT = 4 * ValidatorAddresses.PORTS_PER_VALIDATOR;
    private static final String TRACE_ID = "4bf92f3577b34da6a3ce929d0e0e4736";
    private static final String PAYLOAD = "pay-100-to-CH9300762011623852957";

    @TempDir
    Path directory;

    private ClusterLayout layout;

    @AfterEach
    void stopCluster() throws Exception {
        if (layout != null) {
            LocalCluster.open(layout.directory()).stopValidators();
        }
    }

    @Test
    void logsExplainAPaymentAndItsReadersWithoutThePayload() throws Exception {
        layout = new ClusterLayout(directory.resolve("cluster"));
        int basePort = LoopbackPorts.reservePorts(VALIDATOR_PORT_COUNT + 1);
        String directoryOption = "--dir=" + layout.directory();
        runCommand(
                        "json",
                        "cluster",
                        "init",
                        directoryOption,
                        "--validators=4",
                        "--gateways=2",
                        "--base-port",
                        basePort)
                .assertSuccess();
        assertThat(parseRecords(runCommand("json", "cluster", "start", directoryOption)
                        .assertSuccess()
                        .errors()))
                .isNotEmpty();
        long position;
        try (HttpGatewayProcess gateway = new HttpGatewayProcess(
                directory, layout.getGatewayConfigFile(1), "127.0.0.1:" + (basePort + VALIDATOR_PORT_COUNT))) {
            gateway.startProcess(builder -> {
                builder.command().add("--log-outcomes");
                builder.environment().put("NAUSET_LOG_FORMAT", "json");
            });
            position = checkGatewayLog(gateway);
        }
        checkReadLog(position);
    }

    @Test
    void aFailureIsOneRecordAndAnUnknownFormatIsRefused() throws Exception {
        assertThat(parseRecords(runCommand("json", "tail", "--config=a\"b", "--from=0")
                        .assertFailure("nauset: ")
                        .errors()))
                .singleElement()
                .satisfies(record -> {
                    assertThat(record.get("level").asText()).isEqualTo("ERROR");
                    assertThat(record.get("message").asText()).contains("a\"b");
                });
        runCommand("xml", "--version").assertFailure("NAUSET_LOG_FORMAT=xml; expected text or json");
    }

    /** Returns the payment's position. */
    private long checkGatewayLog(HttpGatewayProcess gateway) throws Exception {
        Path logFile = directory.resolve("gateway/stderr");
        String target = "k?recipients=index:0&sealed=false&wait_seconds=";
        gateway.traceparent = "00-" + TRACE_ID + "-00f067aa0ba902b7-01";
        gateway.sendRequest("PUT", target + 0, PAYLOAD, 202);
        JsonNode outcome = waitForRecord(logFile, "\"is_repeat\":false");
        assertThat(outcome.get("trace_id").asText()).isEqualTo(TRACE_ID);
        assertThat(outcome.get("idempotency_key").asText()).isEqualTo("k");
        assertThat(outcome.get("status").asText()).isEqualTo("final");
        assertThat(outcome.get("validators"))
                .hasSize(Math.min(8, outcome.get("resend_count").asInt() + 1))
                .allMatch(index -> index.isInt() && index.asInt() < 4);
        assertThat(outcome.get("cluster_ms").asLong())
                .isBetween(1L, outcome.get("total_ms").asLong() + 1);
        assertThat(List.of("read_ms", "journal_ms", "credit_ms"))
                .allMatch(name ->
                        outcome.get(name).isNumber() && outcome.get(name).asLong() >= 0);

        gateway.traceparent = "invalid";
        JsonNode receipt = gateway.sendRequest("PUT", target + 60, PAYLOAD, 200).get("receipt");
        JsonNode stored = waitForRecord(logFile, "\"is_repeat\":true");
        assertThat(stored.has("trace_id")).isFalse();
        assertThat(List.of(outcome.get("position"), stored.get("position"))).containsOnly(receipt.get("position"));
        gateway.sendRequest("PUT", target + 60, PAYLOAD + "0", 409);
        assertThat(waitForRecord(logFile, "Refused").get("code").asInt()).isEqualTo(409);
        assertThat(parseRecords(Files.readString(logFile)).toString())
                .contains("Listening")
                .doesNotContain(PAYLOAD);
        return receipt.get("position").asLong();
    }

    private void checkReadLog(long position) throws Exception {
        String reader = "--config=" + layout.getReaderConfigFile();
        runCommand("json", "tail", reader, "--validator=2", "--from=" + position, "--count=1")
                .assertSuccess();
        runCommand(
                        "json",
                        "inbox",
                        "tail",
                        reader,
                        "--validator=3",
                        "--keyring="
                                + Files.createDirectory(
                                        directory.resolve("keyring"),
                                        PosixFilePermissions.asFileAttribute(
                                                PosixFilePermissions.fromString("rwx------"))),
                        "--from=0",
                        "--count=1")
                .assertSuccess();
        String readerId = ClientConfig.read(layout.getReaderConfigFile())
                .readCredentials(CallerRole.READER)
                .getClientId()
                .toHex();

        JsonNode orderRead = waitForRecord(layout.getLogFile(2), "position_ranges");
        JsonNode inboxRead = waitForRecord(layout.getLogFile(3), "ordinal_ranges");
        assertThat(orderRead.get("position_ranges").get(0).get(1).asLong()).isEqualTo(position + 1);
        assertThat(inboxRead.get("ordinal_ranges")).hasToString("[[0,1]]");
        assertThat(List.of(orderRead, inboxRead))
                .allMatch(read -> read.get("reader").asText().equals(readerId));
        assertThat(parseRecords(Files.readString(layout.getLogFile(0))).toString())
                .doesNotContain("_ranges");
    }

    private static JsonNode waitForRecord(Path logFile, String text) throws IOException {
        waitUntil(
                logFile + " contains " + text,
                Duration.ofMinutes(2),
                () -> assertDoesNotThrow(() -> Files.readString(logFile)).contains(text));
        return parseRecords(Files.readString(logFile)).stream()
                .filter(record -> record.toString().contains(text))
                .findFirst()
                .orElseThrow();
    }

    private static List<JsonNode> parseRecords(String log) throws IOException {
        List<JsonNode> records = new ArrayList<>();
        for (String line : log.lines().toList()) {
            records.add(new ObjectMapper().readTree(line));
            assertThat(records.getLast().fieldNames())
                    .toIterable()
                    .startsWith("time", "level", "thread", "logger", "message");
        }
        return records;
    }

    private CommandResult runCommand(String logFormat, Object... arguments) throws Exception {
        ProcessBuilder builder = CommandResult.createProcessBuilder(directory, arguments);
        builder.environment().put("NAUSET_LOG_FORMAT", logFormat);
        return CommandResult.waitForResult(directory, builder.start());
    }
}
