package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.LocalCluster;
import org.nauset.admin.cluster.TestClusterOptions;
import org.nauset.admin.cluster.TestClusterWriter;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.validator.peer.LoopbackPorts;

/** Each mistake ends in one line that names its cause. */
class BadInputTest {
    @TempDir
    Path directory;

    private ClusterLayout layout;
    private List<ValidatorAddresses> addresses;

    @BeforeEach
    void writeCluster() {
        layout = new ClusterLayout(directory.resolve("cluster"));
        addresses = ValidatorAddresses.assignAddresses(
                4,
                List.of(ValidatorAddresses.LOOPBACK_HOST),
                LoopbackPorts.reservePorts(4 * ValidatorAddresses.PORTS_PER_VALIDATOR));
        TestClusterWriter.writeCluster(TestClusterOptions.createDefaults(layout.directory(), addresses, 1));
    }

    @Test
    void namesAnUnknownKey() throws Exception {
        Files.writeString(layout.getValidatorConfigFile(0), "round_intreval = 5\n", StandardOpenOption.APPEND);
        runCommand("validator", "run", "--config", layout.getValidatorConfigFile(0))
                .assertFailure("validator.toml", "unknown key: round_intreval");
    }

    @Test
    void namesTheKeyOfAnotherValidator() throws Exception {
        Files.copy(
                layout.getValidatorKeyDirectory(1).resolve("validator.key"),
                layout.getValidatorKeyDirectory(0).resolve("validator.key"),
                StandardCopyOption.REPLACE_EXISTING);
        runCommand("validator", "run", "--config", layout.getValidatorConfigFile(0))
                .assertFailure("validator.key");
    }

    @Test
    void namesAMissingOrMalformedFile() throws Exception {
        runCommand("submit", "--config", directory.resolve("absent.toml")).assertFailure("absent.toml", "no such file");
        runCommand("receipt", "verify", "--genesis", layout.getGenesisFile(), layout.getReaderConfigFile())
                .assertFailure("line 1 is not a valid receipt");
        Files.writeString(layout.getGenesisFile(), "{\n\"format_version\": ");
        runCommand("tail", "--config", layout.getReaderConfigFile(), "--from=0").assertFailure("genesis.json");
    }

    @Test
    void namesABadOption() throws Exception {
        runCommand("tail", "--config", layout.getReaderConfigFile()).assertFailure("--from");
        runCommand("cluster", "init", "--dir", directory.resolve("new"), "--validators=3", "--gateways=1")
                .assertFailure("validator_count=3");
    }

    @Test
    void quotesNoPasswordOfAnUnexpectedArgument() throws Exception {
        CommandResult result = runCommand(
                "gateway",
                "serve",
                "--config",
                layout.getGatewayConfigFile(0),
                "--state-dir",
                directory,
                "--journal_url",
                "jdbc:postgresql://nauset:s3cret@127.0.0.1/journal?password=s3cret");
        result.assertFailure("--journal_url");
        assertThat(result.toString()).doesNotContain("s3cret");
    }

    @Test
    void distinguishesAUsageErrorFromAFailure() throws Exception {
        String config = "--config=" + layout.getReaderConfigFile();
        assertThat(List.of(
                        runCommand("tail", config, "--from=-5").assertFailure("from=-5"),
                        runCommand("submit", config, "--timeout-seconds=0").assertFailure("timeout_seconds=0"),
                        runCommand("export", config, "--to=1", "--to-time=2027-01-01T00:00:00Z")
                                .assertFailure("expected either"),
                        runCommand("export", config, "--from=-1").assertFailure("from=-1"),
                        runCommand("export", config, "--to=-1").assertFailure("to=-1"),
                        runCommand("export", config, "--from=2", "--to=1").assertFailure("from=2"),
                        runCommand("status", config, "--validator=-1").assertFailure("validator=-1"),
                        runCommand("receipt", "fetch", config, "--gateway=xy", "--sequence=0")
                                .assertFailure("gateway=xy; expected"),
                        runCommand("gateway", "serve", config, "--state-dir=state", "--listen=nonsense")
                                .assertFailure("expected host:port"),
                        runCommand("gateway", "serve", config, "--state-dir=state", "--key-retention-hours=0")
                                .assertFailure("expected above 0"),
                        runCommand("gateway", "serve", config, "--state-dir=state", "--journal-url=nonsense")
                                .assertFailure("expected jdbc:postgresql"),
                        runCommand("reconfigure", "status", config, "--wait-for-epoch=-1")
                                .assertFailure("wait_for_epoch=-1"),
                        runCommand("tail", "--config=absent.toml", "--from=0").assertFailure("absent.toml")))
                .extracting(CommandResult::exitCode)
                .containsExactly(2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 2, 1);
    }

    @Test
    void neverOverwritesACluster() throws Exception {
        String genesis = Files.readString(layout.getGenesisFile());
        runCommand("cluster", "init", "--dir", layout.directory(), "--validators=4", "--gateways=1")
                .assertFailure("already exists");
        assertThat(layout.getGenesisFile()).hasContent(genesis);
    }

    @Test
    void leavesNoProcessWhenAPortIsInUse() throws Exception {
        try (ServerSocket socket =
                new ServerSocket(addresses.get(2).peerAddress().port(), 1, InetAddress.getLoopbackAddress())) {
            runCommand("cluster", "start", "--dir", layout.directory())
                    .assertFailure("validator 2 exited", Integer.toString(socket.getLocalPort()));
        }
        assertThat(LocalCluster.open(layout.directory()).findProcesses()).isEmpty();
    }

    @Test
    void reportsThatNoValidatorAnswers() throws Exception {
        runCommand("submit", "--config", layout.getGatewayConfigFile(0), "--timeout-seconds=1")
                .assertFailure("UNAVAILABLE");
    }

    @Test
    void waitsForAnEpochThroughAnOutage() throws Exception {
        runCommand(
                        "reconfigure",
                        "status",
                        "--config",
                        layout.getReaderConfigFile(),
                        "--wait-for-epoch=1",
                        "--timeout-seconds=1")
                .assertFailure(
                        "the epoch is unknown after timeout_seconds=1: 0 validators have reported", "UNAVAILABLE");
    }

    @Test
    void announcesOnlyTheMembersOwnKeyAsItsCurrentKey() throws Exception {
        Path configFile = layout.getValidatorConfigFile(0);
        runCommand("validator", "join", "--config", configFile)
                .assertFailure("index=0 belongs to member-0", "next_member_index=4");
        runCommand(
                        "validator",
                        "join",
                        "--config",
                        configFile,
                        "--member-key",
                        layout.directory().resolve("gateways/0.key"))
                .assertFailure("0.key is not the member key of member-0 in epoch=0");
        assertThat(configFile.resolveSibling("announcement.json")).doesNotExist();
        runCommand(
                        "validator",
                        "join",
                        "--config",
                        configFile,
                        "--member-key",
                        layout.directory().resolve("members/0/member.key"))
                .assertSuccess();
    }

    @Test
    void replacesNoKeyFileWithAnOutputFile() throws Exception {
        Path keyFile = layout.getMemberKeyFile(0);
        String keyText = Files.readString(keyFile);
        Path configFile = layout.getValidatorConfigFile(0);

        runCommand("validator", "join", "--config", configFile, "--member-key", keyFile, "--output", keyFile)
                .assertFailure("member.key: already exists");
        runCommand("reconfigure", "status", "--config", layout.getReaderConfigFile(), "--export-epochs", keyFile)
                .assertFailure("member.key: already exists");

        Path danglingLink =
                Files.createSymbolicLink(configFile.resolveSibling("announcement.json"), Path.of("missing"));
        runCommand("validator", "join", "--config", configFile, "--member-key", keyFile)
                .assertFailure("announcement.json: already exists");
        Files.delete(danglingLink);

        assertThat(keyFile).hasContent(keyText);
        assertThat(layout.getValidatorKeyDirectory(0)).isDirectoryNotContaining("glob:**/epochs");
        for (int runIndex = 0; runIndex < 2; runIndex++) {
            runCommand("validator", "join", "--config", configFile, "--member-key", keyFile)
                    .assertSuccess();
        }
    }

    private CommandResult runCommand(Object... arguments) throws Exception {
        return CommandResult.runCommand(directory, "", arguments);
    }
}
