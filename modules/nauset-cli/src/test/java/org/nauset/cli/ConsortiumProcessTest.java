package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.admin.cluster.ValidatorProcesses;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.ClientException;
import org.nauset.client.ClusterClient;
import org.nauset.client.reader.EntryReader;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.validator.monitoring.HealthProbe;
import org.nauset.validator.peer.LoopbackPorts;

/** The life of a consortium of four, as processes: ceremony, enrolment, a move with a new TLS key, and revocation. */
class ConsortiumProcessTest {
    private static final int MEMBER_COUNT = 4;
    private static final int ABSENT_INDEX = 3;
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    @TempDir
    Path directory;

    private final Map<Integer, ProcessHandle> validators = new HashMap<>();
    /** The last element is where the absent member's validator moves. */
    private final List<ValidatorAddresses> addresses = ValidatorAddresses.assignAddresses(
            MEMBER_COUNT + 1,
            List.of(ValidatorAddresses.LOOPBACK_HOST),
            LoopbackPorts.reservePorts((MEMBER_COUNT + 1) * ValidatorAddresses.PORTS_PER_VALIDATOR));

    @AfterEach
    void stopValidators() throws InterruptedException {
        ValidatorProcesses.stopProcesses(validators.values());
    }

    @Test
    void createsOperatesAndRevokes() throws Exception {
        runCeremony();
        for (int index = 0; index < MEMBER_COUNT; index++) {
            startValidator(index);
        }
        waitUntilReady();
        assertThat(runCommand(
                                "reconfigure",
                                "status",
                                "--config",
                                getMemberFile(0, "member.toml"),
                                "--wait-for-epoch=0")
                        .assertSuccess()
                        .output())
                .contains("\"protocol_version\":" + ProtocolRules.NEWEST_VERSION);

        Path gatewayConfig = createClient("gateway");
        Path readerConfig = createClient("reader");
        runMemberCommand(0, "enrol", gatewayConfig.resolveSibling("identity.json"))
                .assertFailure("belongs to memberIndex=1", "member key to memberIndex=0");
        String gatewayId = runMemberCommand(1, "enrol", gatewayConfig.resolveSibling("identity.json"))
                .assertSuccess()
                .parseLines()
                .getFirst()
                .get("gateway")
                .asText();
        runMemberCommand(1, "enrol", readerConfig.resolveSibling("identity.json"))
                .assertSuccess();
        assertThat(runCommand("status", "--config", gatewayConfig)
                        .assertSuccess()
                        .parseLines())
                .hasSize(MEMBER_COUNT)
                .noneMatch(line -> line.get("has_dealer_keys").asBoolean());

        // With validator 2 stopped, a quorum needs the moved validator and the shares that it derived late.
        moveValidator(gatewayConfig);
        ValidatorProcesses.stopProcesses(List.of(validators.remove(2)));
        assertThat(submitPayment(gatewayConfig).assertSuccess().output()).contains("\"position\":2,");

        ClientConfig config = ClientConfig.read(readerConfig);
        try (ClientContext context = ClientContext.open(config);
                EntryReader reader = EntryReader.open(context, config.readCredentials(CallerRole.READER), 2)) {
            assertThat(reader.readBlock(TIMEOUT)).isNotNull();
            runMemberCommand(1, "revoke", readerConfig.resolveSibling("identity.json"))
                    .assertSuccess();
            assertThatThrownBy(() -> {
                        // The block of the revocation itself may still arrive.
                        reader.readBlock(TIMEOUT);
                        reader.readBlock(TIMEOUT);
                    })
                    .isInstanceOfSatisfying(
                            ClientException.class,
                            error -> assertThat(error.getCode().name()).isEqualTo("REVOKED"));
        }

        assertThat(runMemberCommand(1, "revoke", gatewayId).assertSuccess().output())
                .contains("\"revocation\"");
        submitPayment(gatewayConfig).assertFailure("revoked");
        runMemberCommand(1, "enrol", gatewayConfig.resolveSibling("identity.json"))
                .assertFailure("was revoked");
        try (ClientContext context = ClientContext.open(config);
                ClusterClient client = new ClusterClient(
                        context, ClientConfig.read(gatewayConfig).readCredentials(CallerRole.GATEWAY))) {
            assertThat(client.findReceipt(0).orElseThrow().leaf().position()).isEqualTo(2);
        }
    }

    private void runCeremony() throws Exception {
        for (int index = 0; index < MEMBER_COUNT; index++) {
            ValidatorAddresses member = addresses.get(index);
            runStep(
                    "init",
                    index,
                    "--name=bank-" + index,
                    "--peer-address=" + member.peerAddress(),
                    "--client-address=" + member.clientAddress());
        }
        runCommand("ceremony", "roster", "--exchange", directory.resolve("exchange"), "--members=4")
                .assertSuccess();
        for (int index = 0; index < ABSENT_INDEX; index++) {
            runStep("deal", index);
        }
        Set<String> digests = new HashSet<>();
        for (int index = 0; index < ABSENT_INDEX; index++) {
            CommandResult result = runStep("verify", index);
            assertThat(result.output()).contains("{\"bank-3\":\"no_dealing\"}");
            digests.add(result.parseLines().getFirst().get("genesis_digest").asText());
        }
        assertThat(digests).hasSize(1);
        for (int index = 0; index < MEMBER_COUNT; index++) {
            runStep(
                    "install",
                    index,
                    "--genesis-digest=" + digests.iterator().next(),
                    "--metrics-address=" + addresses.get(index).metricsAddress());
        }
    }

    /** The other validators' configurations stay unchanged. */
    private void moveValidator(Path gatewayConfig) throws Exception {
        Path configFile = getMemberFile(ABSENT_INDEX, "validator.toml");
        TlsRotation.rotateTlsKey(directory, configFile);
        Files.writeString(
                configFile,
                "peer_listen_address = '%s'\nclient_listen_address = '%s'\n"
                        .formatted(
                                addresses.getLast().peerAddress(),
                                addresses.getLast().clientAddress()),
                StandardOpenOption.APPEND);
        ValidatorProcesses.stopProcesses(List.of(validators.remove(ABSENT_INDEX)));
        startValidator(ABSENT_INDEX);
        waitUntilReady();
        Files.writeString(
                gatewayConfig,
                "validator_addresses.3 = '" + addresses.getLast().clientAddress() + "'\n",
                StandardOpenOption.APPEND);
        runCommand("status", "--config", gatewayConfig, "--validator=3").assertSuccess();
    }

    private void startValidator(int index) throws IOException {
        validators.put(
                index,
                ValidatorProcesses.startValidator(
                                getMemberFile(index, "validator.toml"),
                                getMemberFile(index, "validator.log"),
                                List.of("-XX:ActiveProcessorCount=2"))
                        .toHandle());
    }

    private void waitUntilReady() throws InterruptedException {
        assertThat(ValidatorProcesses.waitUntil(
                        () -> validators.keySet().stream()
                                .allMatch(index ->
                                        HealthProbe.isReady(addresses.get(index).metricsAddress())),
                        TIMEOUT))
                .isTrue();
    }

    private Path createClient(String role) throws Exception {
        runCommand(
                        "client",
                        "init",
                        "--dir",
                        directory.resolve(role),
                        "--role",
                        role,
                        "--genesis",
                        getMemberFile(1, "genesis.json"),
                        "--member=bank-1")
                .assertSuccess();
        return directory.resolve(role).resolve(role + ".toml");
    }

    private CommandResult submitPayment(Path gatewayConfig) throws Exception {
        return CommandResult.runCommand(directory, "payment\n", "submit", "--config", gatewayConfig);
    }

    private CommandResult runMemberCommand(int memberIndex, String name, Object client) throws Exception {
        return runCommand("member", name, "--config", getMemberFile(memberIndex, "member.toml"), client);
    }

    private CommandResult runStep(String step, int memberIndex, String... options) throws Exception {
        Stream<Object> arguments = Stream.of(
                "ceremony", step, "--dir", getMemberFile(memberIndex, ""), "--exchange", directory.resolve("exchange"));
        return runCommand(Stream.concat(arguments, Stream.of(options)).toArray())
                .assertSuccess();
    }

    private Path getMemberFile(int memberIndex, String name) {
        return directory.resolve("bank-" + memberIndex).resolve(name);
    }

    private CommandResult runCommand(Object... arguments) throws Exception {
        return CommandResult.runCommand(directory, "", arguments);
    }
}
