package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.LocalCluster;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.client.ClientConfig;
import org.nauset.protocol.api.CallerRole;
import org.nauset.validator.peer.LoopbackPorts;

/** The HTTP gateway and the support commands, as processes, against four validator processes. */
class GatewayProcessTest {
    private static final int VALIDATOR_PORT_COUNT = 4 * ValidatorAddresses.PORTS_PER_VALIDATOR;

    @TempDir
    Path directory;

    private ClusterLayout layout;
    private String listenAddress;
    private HttpGatewayProcess gateway;

    @AfterEach
    void stopProcesses() throws Exception {
        if (gateway != null) {
            gateway.close();
        }
        LocalCluster.open(layout.directory()).stopValidators();
    }

    /** The cases share one cluster, whose start takes longer than they do. */
    @Test
    void paysOnceAndSupportsReconciliation() throws Exception {
        layout = new ClusterLayout(directory.resolve("cluster"));
        int basePort = LoopbackPorts.reservePorts(VALIDATOR_PORT_COUNT + 1);
        listenAddress = "127.0.0.1:" + (basePort + VALIDATOR_PORT_COUNT);
        runCommand(
                        "cluster",
                        "init",
                        "--dir",
                        layout.directory(),
                        "--validators=4",
                        "--gateways=2",
                        "--base-port",
                        basePort)
                .assertSuccess();
        runCommand("cluster", "start", "--dir", layout.directory()).assertSuccess();
        gateway = new HttpGatewayProcess(directory, layout.getGatewayConfigFile(1), listenAddress);
        gateway.startProcess();

        JsonNode reply = gateway.sendRequest("PUT", "a%3A1", "pay 1", 200);
        assertThat(reply.get("status").asText()).isEqualTo("final");
        checkSupportCommands(reply.get("receipt"));
        gateway.killProcess();
        configureExportedSecret();
        gateway.startProcess();
        for (String method : List.of("PUT", "GET", "DELETE")) {
            assertThat(gateway.sendRequest(method, "a:1", "pay 1", 200)).isEqualTo(reply);
        }
        checkGivingUp();
        checkEncodedBodies();
        checkBadRequests();
        assertThat(runCommand("export", "--config=" + layout.directory().resolve("reader.toml"))
                        .assertSuccess()
                        .parseLines())
                .filteredOn(entry -> entry.get("kind").asText().equals("instruction"))
                .hasSize(1);
    }

    /** Runs the manual's procedure. The count of the order's instructions shows that it pays nothing. */
    private void checkGivingUp() throws Exception {
        Matcher procedure = Pattern.compile(
                        "repeat its `PUT` with the further parameters\\s+`([^`]+)`[^.]+then send `DELETE`")
                .matcher(Files.readString(Path.of("../../docs/http-gateway.md")));
        assertThat(procedure.find()).isTrue();
        String query = "?" + procedure.group(1);

        gateway.sendRequest("GET", "abandoned", "", 404);
        gateway.sendRequest("PUT", "abandoned" + query, "pay 3", 202);
        JsonNode reply = gateway.sendRequest("DELETE", "abandoned", "", 200);
        assertThat(reply.get("status").asText()).isIn("expired", "cancelled");
        // The request that was in transit.
        assertThat(gateway.sendRequest("PUT", "abandoned", "pay 3", 200)).isEqualTo(reply);

        gateway.sendRequest("PUT", "a:1" + query, "pay 1", 200);
        assertThat(gateway.sendRequest("DELETE", "a:1", "", 200).get("status").asText())
                .isEqualTo("final");
    }

    private void configureExportedSecret() throws Exception {
        Path configFile = layout.getGatewayConfigFile(1);
        Path secretFile = configFile.resolveSibling("request.secret");
        runCommand("gateway", "export-secret", "--config", configFile, "--output", secretFile)
                .assertSuccess();
        assertThat(secretFile)
                .content()
                .doesNotContain(ClientConfig.read(configFile)
                        .readCredentials(CallerRole.GATEWAY)
                        .getClientId()
                        .toHex());
        runCommand("gateway", "export-secret", "--config", configFile, "--output", secretFile)
                .assertFailure("request.secret");
        Files.writeString(configFile, "request_secret_file = \"request.secret\"\n" + Files.readString(configFile));
    }

    /** Like Python's urllib, sends the whole request before it reads. */
    private void checkEncodedBodies() throws IOException {
        assertThat(sendRawRequest("Transfer-Encoding: gzip, chunked", "1\r\nx\r\n0\r\n\r\n"))
                .contains(" 415 ");
        assertThat(sendRawRequest("Content-Length: 1\r\nContent-Encoding: identity\r\nContent-Encoding: gzip", "x"))
                .contains(" 415 ");
        assertThat(sendRawRequest("Content-Length: 1\r\nContent-Range: bytes 0-0/2", "x"))
                .contains(" 400 ");
        assertThat(sendRawRequest("Content-Length: 50000000\r\nConnection: close", "x".repeat(50_000_000)))
                .contains(" 413 ");
    }

    private String sendRawRequest(String headers, String body) throws IOException {
        URI uri = URI.create("http://" + listenAddress);
        try (Socket socket = new Socket(uri.getHost(), uri.getPort())) {
            String request = "PUT /v1/instructions/b HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer " + gateway.token
                    + "\r\n" + headers + "\r\n\r\n" + body;
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            return new BufferedReader(new InputStreamReader(socket.getInputStream(), StandardCharsets.US_ASCII))
                    .readLine();
        }
    }

    private void checkBadRequests() throws Exception {
        assertThat(gateway.sendRequest("PUT", "a:1", "pay 2", 409).toString()).contains("another payload");
        assertThat(gateway.sendRequest("DELETE", "b", "", 404).toString()).contains("idempotency_key=b");
        assertThat(gateway.sendRequest("PUT", "b", "", 400).toString()).contains("payload_bytes=0");
        assertThat(gateway.sendRequest("PUT", "b", "x".repeat(32_769), 413).toString())
                .contains("max_payload_bytes=32768");
        assertThat(gateway.sendRequest("PUT", "a:1", "x".repeat(32_769), 409).toString())
                .contains("another payload");
        assertThat(gateway.sendRequest("PUT", "a:1;2", "pay 1", 400).toString()).contains("key is invalid");
        assertThat(gateway.sendRequest("PUT", "a%2Fb", "x", 400).toString()).contains("malformed");
        assertThat(gateway.sendRequest("PUT", "b?wait=1", "x", 400).toString()).contains("parameter wait ");
        assertThat(gateway.sendRequest("PUT", "b?deadline=2027-01-31T17:00:00", "x", 400)
                        .toString())
                .contains("with an offset");
        assertThat(gateway.sendRequest("POST", "b", "x", 405).toString()).contains("method=POST");
        gateway.token = gateway.token.substring(1);
        assertThat(gateway.sendRequest("PUT", "b", "x", 401).toString()).contains("Authorization");
    }

    private void checkSupportCommands(JsonNode receipt) throws Exception {
        String member = "--config=" + layout.directory().resolve("members/1/member.toml");
        String reader = "--config=" + layout.directory().resolve("reader.toml");
        String gatewayId = receipt.get("gateway").asText();
        // The gateway's open_session precedes its first instruction.
        long position = receipt.get("position").asLong();
        assertThat(runCommand("member", "clients", member).assertSuccess().output())
                .hasLineCount(1)
                .contains(gatewayId, "\"next_ordinal\":" + (position + 1));
        assertThat(runCommand("receipt", "fetch", member, "--gateway", gatewayId, "--sequence=0")
                        .parseLines())
                .containsExactly(receipt);
        assertThat(runCommand("receipt", "fetch", reader, "--position=" + position)
                        .parseLines())
                .containsExactly(receipt);
        runCommand("receipt", "fetch", member, "--position=" + (position + 1)).assertFailure("NOT_FOUND");

        Instant time = Instant.ofEpochMilli(receipt.get("timestamp").asLong());
        List<JsonNode> entries =
                runCommand("export", reader, "--member=1").assertSuccess().parseLines();
        List<JsonNode> earlierEntries = entries.stream()
                .filter(entry -> entry.get("timestamp").asLong() < time.toEpochMilli())
                .toList();
        assertThat(entries).hasSize((int) position + 1);
        assertThat(runCommand("tail", reader, "--from-time", time, "--count=1").parseLines())
                .containsExactly(entries.get(earlierEntries.size()));
        assertThat(runCommand("export", reader, "--to-time", time)
                        .assertSuccess()
                        .parseLines())
                .isEqualTo(earlierEntries);
    }

    private CommandResult runCommand(Object... arguments) throws Exception {
        return CommandResult.runCommand(directory, "", arguments);
    }
}
