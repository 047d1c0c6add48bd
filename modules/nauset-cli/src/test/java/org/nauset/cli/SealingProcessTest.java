package org.nauset.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.LocalCluster;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.validator.peer.LoopbackPorts;

/** Member 1 pays member 0, which has the cluster's reader, on four validator processes. */
class SealingProcessTest {
    private static final int VALIDATOR_PORT_COUNT = 4 * ValidatorAddresses.PORTS_PER_VALIDATOR;
    private static final String ACCOUNT = "CH9300762011623852957";
    private static final String PUBLIC_PAYLOAD = "a payload that every member reads";

    @TempDir
    Path directory;

    /** For the files that hold plaintext. */
    @TempDir
    Path commandDirectory;

    private ClusterLayout layout;
    private String readerOption;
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
    void sealsRotatesAndDiscloses() throws Exception {
        layout = new ClusterLayout(directory.resolve("cluster"));
        readerOption = "--config=" + layout.directory().resolve("reader.toml");
        int basePort = LoopbackPorts.reservePorts(VALIDATOR_PORT_COUNT + 1);
        runCommand(
                        "cluster",
                        "init",
                        "--dir",
                        layout.directory(),
                        "--validators=4",
                        "--gateways=6",
                        "--base-port",
                        basePort)
                .assertSuccess();
        runCommand("cluster", "start", "--dir", layout.directory()).assertSuccess();
        gateway = new HttpGatewayProcess(
                directory, layout.getGatewayConfigFile(5), "127.0.0.1:" + (basePort + VALIDATOR_PORT_COUNT));
        gateway.startProcess();

        publishKey(1, "sender");
        submitLine("pay 1 to " + ACCOUNT, "--to=member-0")
                .assertFailure("member-0 with memberIndex=0 has no encryption key", "nothing was submitted");
        assertThat(putPayment("a", "member-0", 400).toString()).contains("has no encryption key");
        publishKey(0, "lost");
        JsonNode firstReceipt = submitLine("pay 1 to " + ACCOUNT, "--to=member-0")
                .assertSuccess()
                .parseLines()
                .getFirst();
        checkHttpGateway();

        assertThat(publishKey(0, "new", "--retire-previous")
                        .get("directory_version")
                        .asInt())
                .isEqualTo(3);
        submitLine("pay 3 to " + ACCOUNT, "--to=index:0").assertSuccess();
        checkDisclosure(firstReceipt);
        checkSupportCommands(firstReceipt);
        checkDecisionOfUncertainLines(firstReceipt);
        gateway.killProcess();
        LocalCluster.open(layout.directory()).stopValidators();
        assertThat(listFilesContaining(PUBLIC_PAYLOAD)).isNotEmpty();
        assertThat(listFilesContaining(ACCOUNT)).isEmpty();
    }

    /** The procedure in the help of submit, for the two sealed lines and for one that never arrived. */
    private void checkDecisionOfUncertainLines(JsonNode receipt) throws Exception {
        assertThat(runCommand("submit", "--help").output())
                .containsIgnoringWhitespaces("end the key with `member revoke`");
        Path memberConfig = layout.directory().resolve("members/" + receipt.get("member") + "/member.toml");
        runCommand(
                        "member",
                        "revoke",
                        "--config=" + memberConfig,
                        receipt.get("gateway").asText())
                .assertSuccess();
        submitLine("pay 4 to " + ACCOUNT, "--to=index:0").assertFailure("revoked");

        assertThat(runCommand("export", readerOption).assertSuccess().parseLines())
                .filteredOn(entry -> entry.get("gateway").equals(receipt.get("gateway"))
                        && entry.get("kind").asText().equals("instruction"))
                .extracting(entry -> entry.get("sequence").asInt())
                .containsExactly(0, 1);
    }

    private void checkHttpGateway() throws Exception {
        JsonNode reply = putPayment("a", "member-0", 200);
        assertThat(reply.get("status").asText()).isEqualTo("final");
        gateway.killProcess();
        gateway.startProcess();
        assertThat(putPayment("a", "index:0", 200)).isEqualTo(reply);
        putPayment("a", "member-0&sealed=false", 409);
        putPayment("a", "member-0,member-2", 409);

        assertThat(putPayment("b", "bank-x", 400).toString()).contains("recipient=bank-x is not a member");
        assertThat(putPayment("b", "", 400).toString()).contains("expected 1 to 8 member names");
        assertThat(putPayment("b", "member-0&sealed=no", 400).toString()).contains("sealed=no");
        assertThat(gateway.sendRequest("PUT", "b?sealed=true", ACCOUNT, 400).toString())
                .contains("together with recipients");
        assertThat(gateway.sendRequest("PUT", "b?recipients=member-0", "x".repeat(32_581), 413)
                        .toString())
                .contains("max_payload_bytes=32580");
        gateway.sendRequest("PUT", "b?recipients=member-0,member-2&sealed=false&wait_seconds=60", PUBLIC_PAYLOAD, 200);
    }

    private void checkDisclosure(JsonNode receipt) throws Exception {
        String position = "--position=" + receipt.get("position");
        runCommand("inbox", "disclose", readerOption, getKeyringOption("new"), position)
                .assertFailure("key_unavailable");
        String disclosure = runCommand("inbox", "disclose", readerOption, getKeyringOption("sender"), position)
                .assertSuccess()
                .output();
        Path payloadFile = commandDirectory.resolve("ciphertext");
        Path receiptFile = Files.writeString(
                commandDirectory.resolve("archived-receipt"),
                runCommand(
                                "audit",
                                "receipt",
                                getGenesisOption(),
                                position,
                                "--payload-output",
                                payloadFile,
                                layout.getDataDirectory(1))
                        .assertSuccess()
                        .output());
        assertThat(runCommand(
                                "inbox",
                                "disclose",
                                readerOption,
                                getKeyringOption("lost"),
                                "--receipt",
                                receiptFile,
                                "--payload",
                                payloadFile)
                        .assertSuccess()
                        .output())
                .isEqualTo(disclosure);
        Path file = Files.writeString(
                commandDirectory.resolve("disclosure"), "\uFEFF" + disclosure.replace("\n", "\r\n\r\n"));

        JsonNode entry = runCommand("disclosure", "verify", getGenesisOption(), file)
                .assertSuccess()
                .parseLines()
                .getFirst();
        assertThat(entry.get("status").asText()).isEqualTo("valid");
        assertThat(decodePayload(entry)).isEqualTo("pay 1 to " + ACCOUNT);
        assertThat(readInbox("new"))
                .containsExactly("key_unavailable", "key_unavailable", PUBLIC_PAYLOAD, "pay 3 to " + ACCOUNT);
        runCommand("inbox", "import-disclosure", readerOption, getKeyringOption("new"), file)
                .assertSuccess();
        assertThat(readInbox("new")).startsWith("pay 1 to " + ACCOUNT, "key_unavailable");
        assertThat(readInbox("lost"))
                .containsExactly("pay 1 to " + ACCOUNT, "pay 2 to " + ACCOUNT, PUBLIC_PAYLOAD, "key_unavailable");
    }

    /** The plaintext of each valid entry, and the status of any other. */
    private List<String> readInbox(String keyringName) throws Exception {
        List<JsonNode> entries = new ArrayList<>();
        while (entries.size() < 4) {
            var result = runCommand(
                    "inbox",
                    "tail",
                    readerOption,
                    getKeyringOption(keyringName),
                    "--from=" + entries.size(),
                    "--count=" + (4 - entries.size()));
            assertThat(result.parseLines()).as(result.errors()).isNotEmpty();
            entries.addAll(result.parseLines());
            if (entries.getLast().get("status").asText().equals("key_unavailable")) {
                result.assertFailure("give it up with --from=" + entries.size());
            } else {
                assertThat(entries).hasSize(4);
                result.assertSuccess();
            }
        }
        return entries.stream()
                .map(entry -> entry.get("status").asText().equals("valid")
                        ? decodePayload(entry)
                        : entry.get("status").asText())
                .toList();
    }

    private void checkSupportCommands(JsonNode receipt) throws Exception {
        Path receiptFile = Files.writeString(commandDirectory.resolve("receipt"), receipt.toString());
        Path payloadFile = Files.writeString(commandDirectory.resolve("payload"), "pay 1 to " + ACCOUNT);
        runCommand("receipt", "verify", getGenesisOption(), receiptFile).assertSuccess();
        runCommand("receipt", "verify", getGenesisOption(), "--payload", payloadFile, receiptFile)
                .assertFailure("the entry is sealed");
        assertThat(runCommand("export", readerOption).assertSuccess().parseLines())
                .filteredOn(entry -> entry.path("attributes").has("directory_version"))
                .hasSize(3)
                .noneMatch(entry -> decodePayload(entry).contains(ACCOUNT));
        runCommand("audit", "verify", getGenesisOption(), layout.getDataDirectory(2))
                .assertSuccess();
    }

    private JsonNode publishKey(int memberIndex, String keyringName, String... options) throws Exception {
        String member = "--config=" + layout.directory().resolve("members/" + memberIndex + "/member.toml");
        return runCommand(Stream.concat(
                                Stream.of("member", "publish-key", member, getKeyringOption(keyringName)),
                                Stream.of(options))
                        .toArray())
                .assertSuccess()
                .parseLines()
                .getFirst();
    }

    private CommandResult submitLine(String line, String recipientOption) throws Exception {
        return CommandResult.runCommand(
                commandDirectory, line + "\n", "submit", "--config", layout.getGatewayConfigFile(1), recipientOption);
    }

    private JsonNode putPayment(String key, String recipients, int expectedStatusCode) throws Exception {
        return gateway.sendRequest(
                "PUT", key + "?wait_seconds=60&recipients=" + recipients, "pay 2 to " + ACCOUNT, expectedStatusCode);
    }

    /** Searches the validators' data and logs, and the gateway's journal and log. */
    private List<Path> listFilesContaining(String text) throws IOException {
        List<Path> matches = new ArrayList<>();
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (Files.readString(file, ISO_8859_1).contains(text)) {
                    matches.add(file);
                }
            }
        }
        return matches;
    }

    private String getKeyringOption(String name) {
        return "--keyring=" + commandDirectory.resolve(name);
    }

    private String getGenesisOption() {
        return "--genesis=" + layout.directory().resolve("genesis.json");
    }

    private static String decodePayload(JsonNode entry) {
        return new String(Base64.getDecoder().decode(entry.get("payload_base64").asText()), UTF_8);
    }

    private CommandResult runCommand(Object... arguments) throws Exception {
        return CommandResult.runCommand(commandDirectory, "", arguments);
    }
}
