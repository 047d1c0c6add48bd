package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.admin.cluster.ValidatorProcesses;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Outcome;
import org.nauset.client.receipt.ReceiptJson;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.validator.peer.LoopbackPorts;

/** The procedures of docs/reconfiguration.md, on validator processes. */
class ReconfigureProcessTest {
    @TempDir
    Path directory;

    private final Map<Integer, ProcessHandle> validators = new HashMap<>();
    private final int basePort = LoopbackPorts.reservePorts(5 * ValidatorAddresses.PORTS_PER_VALIDATOR);
    private final StringBuilder receipts = new StringBuilder();
    private int proposalCount;

    @AfterEach
    void stopValidators() throws InterruptedException {
        ValidatorProcesses.stopProcesses(validators.values());
    }

    @Timeout(600)
    @Test
    void addsRemovesReplacesAndCancels() throws Exception {
        runCommand("cluster init --dir=$D --validators=4 --gateways=4 --base-port=" + basePort)
                .assertSuccess();
        for (int index = 0; index < 3; index++) {
            startValidator(index);
        }
        submitPayment("gateways/3.toml");
        assertThat(waitForEpoch(0).get("protocol_version").asInt()).isEqualTo(ProtocolRules.NEWEST_VERSION);
        cancelChangeThatWaitsForValidator3();
        runCommand("client init --dir=$D/second --role=gateway --genesis=$D/genesis.json --member=member-0")
                .assertSuccess();
        runCommand("member enrol --config=$D/members/0/member.toml $D/second/identity.json")
                .assertSuccess();
        replaceMember3AndTheKeysOfMember1();
        useChangedLimits();

        // A quorum now needs the new member and the new key.
        ValidatorProcesses.stopProcesses(List.of(validators.remove(2)));
        runCommand(
                        "client init --dir=$D/client --role=gateway --genesis=$D/genesis.json --member=new-bank --epochs=$D/epochs.json")
                .assertSuccess();
        runCommand("member enrol --config=$D/validators/4/member.toml $D/client/identity.json")
                .assertSuccess();
        submitPayment("client/gateway.toml");
        runCommand("submit --config=$D/gateways/3.toml").assertFailure("revoked");
        runCommand("reconfigure cancel --config=$D/members/1/member.toml")
                .assertFailure("0 validators have reported their state", "NOT_ENROLLED");
        runCommand("reconfigure status --config=$D/members/1/member.toml --wait-for-epoch=0 --timeout-seconds=1")
                .assertFailure("the epoch is unknown after timeout_seconds=1");
        assertThat(runCommand("status --config=$D/reader.toml").parseLines())
                .extracting(line -> line.get("validator_index").asInt())
                .containsExactly(0, 1, 2, 4);

        expireInstruction();
        assertThat(runCommand("receipt verify --genesis=$D/genesis.json "
                                + Files.writeString(directory.resolve("receipts"), receipts))
                        .assertSuccess()
                        .output())
                .contains("\"verified_count\":3");
        ValidatorProcesses.stopProcesses(validators.values());
        assertThat(runCommand("audit verify --genesis=$D/genesis.json $D/validators/0/data")
                        .assertSuccess()
                        .parseLines()
                        .getLast()
                        .get("epoch_end_heights"))
                .hasSize(1);
    }

    private void cancelChangeThatWaitsForValidator3() throws Exception {
        runCommand("reconfigure propose --config=$D/members/0/member.toml --output=$D/unused --absent=member-3")
                .assertFailure("stops for good if 1 of the other 3", "--allow-many-absent");
        approveChange("");
        while (!waitForEpoch(0).get("blocking_members").toString().equals("[\"member-3\"]")) {
            assertThat(validators.values()).allMatch(ProcessHandle::isAlive);
        }
        runAsQuorum("reconfigure cancel");
        while (!waitForEpoch(0).get("phase").asText().equals("stable")) {
            assertThat(validators.values()).allMatch(ProcessHandle::isAlive);
        }
        runCommand("reconfigure approve --config=$D/members/0/member.toml $D/proposal-1")
                .assertFailure("Propose it again");
    }

    private void replaceMember3AndTheKeysOfMember1() throws Exception {
        int port = basePort + 4 * ValidatorAddresses.PORTS_PER_VALIDATOR;
        runCommand(
                        "validator join --dir=$D/validators/4 --genesis=$D/genesis.json --epochs=$D/epochs.json --index=4 --name=new-bank --peer-address=127.0.0.1:%s --client-address=127.0.0.1:%s --metrics-address=127.0.0.1:%s"
                                .formatted(port, port + 1, port + 2))
                .assertSuccess();
        startValidator(4);
        runCommand("validator join --config=$D/validators/1/validator.toml --new-member-key=$D/new.key")
                .assertSuccess();
        assertThat(
                        approveChange(
                                " --remove=member-3 --announcement=$D/validators/4/announcement.json --announcement=$D/validators/1/announcement.json --set=snapshot_interval=40"
                                        + " --set=max_payload_bytes=40000 --set=max_gateways_per_member=1 --set=max_readers_per_member=1"))
                .contains(
                        "remove member 3 (member-3)",
                        "add member 4 (new-bank)",
                        "member 1 (member-1) validator_public_key: ",
                        "snapshot_interval: 50 -> 40");
        assertThat(waitForEpoch(1).get("next_member_index").asInt()).isEqualTo(5);
    }

    private void useChangedLimits() throws Exception {
        assertThat(runCommand("member clients --config=$D/members/0/member.toml")
                        .assertSuccess()
                        .output())
                .hasLineCount(3);
        CommandResult.runCommand(
                        directory, "x".repeat(40_000), "submit", "--config", directory.resolve("second/gateway.toml"))
                .assertSuccess();
    }

    private void expireInstruction() throws Exception {
        ClientConfig config = ClientConfig.read(directory.resolve("gateways/0.toml"));
        try (ClientContext context = ClientContext.open(config);
                Gateway gateway = Gateway.open(
                        context,
                        config.readCredentials(CallerRole.GATEWAY),
                        GatewaySettings.DEFAULTS,
                        GatewayStart.FIRST_USE,
                        _ -> {})) {
            Outcome outcome = gateway.submit(Bytes.wrap(new byte[9]), Instant.EPOCH)
                    .outcome()
                    .get();
            assertThat(outcome.status()).isEqualTo(Outcome.Status.EXPIRED);
            receipts.append(ReceiptJson.formatReceipt(outcome.receipt()));
        }
    }

    /** Returns the description of the proposal. */
    private String approveChange(String options) throws Exception {
        String file = "$D/proposal-" + ++proposalCount;
        CommandResult result = runCommand(
                        "reconfigure propose --config=$D/members/0/member.toml --output=" + file + options)
                .assertSuccess();
        runAsQuorum("reconfigure approve " + file);
        return result.errors();
    }

    private void runAsQuorum(String command) throws Exception {
        for (int index = 0; index < 3; index++) {
            runCommand(command + " --config=$D/members/" + index + "/member.toml")
                    .assertSuccess();
        }
    }

    private JsonNode waitForEpoch(int epoch) throws Exception {
        return runCommand("reconfigure status --config=$D/reader.toml --export-epochs=$D/epochs.json --wait-for-epoch="
                        + epoch)
                .assertSuccess()
                .parseLines()
                .getFirst();
    }

    private void submitPayment(String configName) throws Exception {
        receipts.append(runCommand("submit --expire-after-seconds=600 --config=$D/" + configName)
                .assertSuccess()
                .output());
    }

    private void startValidator(int index) throws IOException {
        ClusterLayout layout = new ClusterLayout(directory);
        validators.put(
                index,
                ValidatorProcesses.startValidator(
                                layout.getValidatorConfigFile(index),
                                layout.getLogFile(index),
                                List.of("-XX:ActiveProcessorCount=2"))
                        .toHandle());
    }

    private CommandResult runCommand(String command) throws Exception {
        return CommandResult.runCommand(
                directory,
                "payment\n",
                Splitter.on(' ')
                        .splitToStream(command)
                        .map(argument -> argument.replace("$D", directory.toString()))
                        .toArray());
    }
}
