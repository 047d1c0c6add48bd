package org.nauset.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.admin.cluster.ClusterLayout;
import org.nauset.admin.cluster.LocalCluster;
import org.nauset.admin.cluster.TestClusterOptions;
import org.nauset.admin.cluster.TestClusterWriter;
import org.nauset.admin.cluster.ValidatorAddresses;
import org.nauset.admin.cluster.ValidatorProcesses;
import org.nauset.admin.jvm.ValidatorJvm;
import org.nauset.client.ClientConfig;
import org.nauset.client.ClientContext;
import org.nauset.client.reader.HistoryClient;
import org.nauset.protocol.api.CallerRole;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.crypto.Ed25519Keys;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.GenesisFile;
import org.nauset.protocol.file.SecretKeyFile;
import org.nauset.validator.peer.LoopbackPorts;

/** The commands, as processes, against four validator processes. */
class ClusterProcessTest {
    private static final int VALIDATOR_COUNT = 4;

    @TempDir
    Path directory;

    private ClusterLayout layout;
    private int basePort;

    @BeforeEach
    void startCluster() throws Exception {
        layout = new ClusterLayout(directory.resolve("test cluster"));
        basePort = LoopbackPorts.reservePorts(VALIDATOR_COUNT * ValidatorAddresses.PORTS_PER_VALIDATOR);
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
        runClusterCommand("start").assertSuccess();
    }

    @AfterEach
    void stopCluster() throws Exception {
        LocalCluster.open(layout.directory()).stopValidators();
    }

    @Test
    void submitsReadsAndVerifiesOffline() throws Exception {
        CommandResult receipts =
                submitText(1, "\uFEFFfirst\r\n\r\nsecond é\r\nthird").assertSuccess();
        assertThat(receipts.errors()).isEmpty();
        assertThat(getField(receipts, "position")).containsExactly("0", "1", "2");
        assertThat(getField(receipts, "kind")).containsOnly("instruction");

        CommandResult partialReceipts = submitText(1, "fourth\n" + "x".repeat(32_769) + "\nsixth\n")
                .assertFailure("line 2 exceeds", "nothing after line 1");
        assertThat(getField(partialReceipts, "sequence")).containsExactly("3");

        CommandResult entries = readEntries(0, 4);
        assertThat(decodePayloads(entries)).containsExactly("first", "second é", "third", "fourth");
        assertThat(getField(entries, "member")).containsOnly("1");
        assertThat(getField(entries, "gateway")).hasSameElementsAs(getField(receipts, "gateway"));

        checkConcurrentAbsences();
        CommandResult status =
                runCommand("status", "--config", layout.getGatewayConfigFile(0)).assertSuccess();
        assertThat(getField(status, "phase")).containsExactly("active", "active", "active", "active");
        assertThat(status.output()).contains("test-only dealer keys");
        assertThat(runReaderCommand("status", "--watch", "--count=2")
                        .assertSuccess()
                        .output())
                .containsSubsequence("4 of 4 validators are active", "of 4 validators are active");
        assertThat(runReaderCommand("audit", "compare", "--data-dir=" + layout.getDataDirectory(0))
                        .assertSuccess()
                        .output())
                .endsWith("{\"compared_count\":4}\n");
        assertThat(getField(runClusterCommand("status").assertSuccess(), "state"))
                .containsOnly("ready");
        for (int validatorIndex = 0; validatorIndex < VALIDATOR_COUNT; validatorIndex++) {
            assertThat(layout.getLogFile(validatorIndex)).content().doesNotContain("WARN", "ERROR", "second é");
        }

        runClusterCommand("stop").assertSuccess();
        assertThat(getField(runClusterCommand("status").assertFailure("4 of 4"), "state"))
                .containsOnly("stopped");
        CommandResult audit =
                runCommand("audit", "verify", "--genesis", layout.getGenesisFile(), layout.getDataDirectory(1));
        assertThat(getField(audit.assertSuccess(), "entry_count")).containsExactly("4");
        assertThat(verifyReceipts(receipts.output()).assertSuccess().output()).isEqualTo("{\"verified_count\":3}\n");
        verifyReceipts(receipts.output().replace("\"sequence\":1,", "\"sequence\":7,"))
                .assertFailure("line 2 is not a valid receipt");
    }

    /** The cases share one cluster, whose start takes longer than they do. */
    @Test
    @Timeout(value = 10, unit = TimeUnit.MINUTES)
    void accountsForEverySubmittedLine() throws Exception {
        checkEqualLinesOfTwoProcessesWithOneKey();
        checkReportAfterSigterm();
        checkReportAfterFailedWrite();
        checkTruncatedLineFromAPipe();
        checkSetupMistake("unenrolled", layout.getGenesisFile(), "its member must enrol it first");
        checkSetupMistake("foreign", writeOtherGenesisFile(), "another cluster's genesis file");
        checkRefusalReason();
    }

    /** Its validators have the addresses of the running ones. */
    private Path writeOtherGenesisFile() throws IOException {
        ClusterLayout otherLayout = new ClusterLayout(directory.resolve("other cluster"));
        List<ValidatorAddresses> addresses = ValidatorAddresses.assignAddresses(
                VALIDATOR_COUNT, List.of(ValidatorAddresses.LOOPBACK_HOST), basePort);
        TestClusterWriter.writeCluster(TestClusterOptions.createDefaults(otherLayout.directory(), addresses, 1));
        return otherLayout.getGenesisFile();
    }

    private void checkSetupMistake(String name, Path genesisFile, String expectedCause) throws Exception {
        Path keyFile = directory.resolve(name + ".key");
        SecretKeyFile.write(keyFile, new byte[32]);
        Path configFile = directory.resolve(name + ".toml");
        ConfigFile.write(configFile, Map.of("genesis_file", genesisFile, "member_index", 0, "key_file", keyFile));

        CommandResult.runCommand(directory, "pay", "submit", "--config", configFile)
                .assertFailure(expectedCause);
        runCommand("tail", "--from=0", "--config", configFile).assertFailure(expectedCause);
    }

    private void checkEqualLinesOfTwoProcessesWithOneKey() throws Exception {
        List<String> names = List.of("first", "second");
        List<Process> processes = List.of(
                prepareSubmit("first", 0).start(), prepareSubmit("second", 0).start());
        // Meanwhile both processes start, and wait for input.
        CommandResult.runCommand(directory, "YQpi\n", "submit", "--base64", "--config", layout.getGatewayConfigFile(1))
                .assertSuccess();
        assertThat(decodePayloads(readEntries(0, 1))).containsExactly("a\nb");
        for (Process process : processes) {
            process.getOutputStream().write("pay 100 to 42\n".getBytes(UTF_8));
            process.getOutputStream().close();
        }
        List<String> positions = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            positions.addAll(getField(
                    CommandResult.waitForResult(directory.resolve(names.get(index)), processes.get(index))
                            .assertSuccess(),
                    "position"));
        }
        assertThat(positions).containsExactlyInAnyOrder("1", "2");
    }

    private void checkReportAfterSigterm() throws Exception {
        Path inputFile = Files.writeString(directory.resolve("payments"), "pay\n".repeat(2_000_000));
        Process process =
                prepareSubmit("signal", 0).redirectInput(inputFile.toFile()).start();
        while (Files.size(directory.resolve("signal/stdout")) == 0) {
            assertThat(process.waitFor(20, TimeUnit.MILLISECONDS)).isFalse();
        }
        process.toHandle().destroy();
        CommandResult result = CommandResult.waitForResult(directory.resolve("signal"), process)
                .assertFailure("terminated by a signal");
        long printedCount = result.output().lines().count();
        // On a slow machine the last receipts miss the grace period, and their lines are named instead.
        Matcher unprinted = Pattern.compile("; lines (\\d+) to").matcher(result.errors());
        if (unprinted.find()) {
            assertThat(Long.parseLong(unprinted.group(1))).isLessThanOrEqualTo(printedCount + 1);
        } else {
            result.assertFailure("nothing after line " + printedCount + " was submitted");
            assertThat(getField(submitText(0, "next").assertSuccess(), "sequence"))
                    .containsExactly(Long.toString(2 + printedCount));
        }
    }

    private void checkReportAfterFailedWrite() throws Exception {
        Process process = prepareSubmit("closed", 1)
                .redirectInput(directory.resolve("payments").toFile())
                .redirectOutput(ProcessBuilder.Redirect.PIPE)
                .start();
        process.getInputStream().close();
        CommandResult result = CommandResult.waitForResult(directory.resolve("closed"), process);
        long finalCount = Long.parseLong(getField(submitText(1, "next").assertSuccess(), "sequence")
                        .getFirst())
                - 1;
        result.assertFailure(
                "cannot write to standard output",
                "lines 1 to " + finalCount + ", from sequence=1, are final",
                "nothing after line " + finalCount + " was submitted");
    }

    /** A validator accepts 32 connections per key. */
    private void checkConcurrentAbsences() throws Exception {
        ClientConfig config = ClientConfig.read(layout.getReaderConfigFile());
        try (ClientContext context = ClientContext.open(config);
                HistoryClient history = new HistoryClient(context, config.readCredentials(CallerRole.READER));
                ExecutorService executor = Executors.newCachedThreadPool()) {
            Callable<Receipt> lookup = () -> history.fetchReceipt(1_000_000);
            for (Future<Receipt> result : executor.invokeAll(Collections.nCopies(96, lookup))) {
                assertThat(result.exceptionNow()).hasMessageStartingWith("NOT_FOUND");
            }
        }
    }

    private void checkTruncatedLineFromAPipe() throws Exception {
        Process process = prepareSubmit("truncated", 0).start();
        process.getOutputStream().write("pay A 1000000 EUR\npay B 100".getBytes(UTF_8));
        process.getOutputStream().close();
        CommandResult result = CommandResult.waitForResult(directory.resolve("truncated"), process)
                .assertFailure("line 2 has no line end", "nothing after line 1 was submitted");
        assertThat(result.output()).hasLineCount(1);
    }

    private void checkRefusalReason() throws Exception {
        runClusterCommand("stop").assertSuccess();
        // Above twice the free space, the disk would count as full, and the validators would stop signing.
        long minFreeBytes = Files.getFileStore(directory).getUsableSpace() * 7 / 5;
        for (int validatorIndex = 0; validatorIndex < VALIDATOR_COUNT; validatorIndex++) {
            Path configFile = layout.getValidatorConfigFile(validatorIndex);
            Files.writeString(
                    configFile, "min_free_disk_bytes = " + minFreeBytes + "\n" + Files.readString(configFile));
            startValidator(validatorIndex);
        }
        while (!runReaderCommand("status", "--watch", "--count=1").output().contains("4 of 4 validators are active")) {
            assertThat(LocalCluster.open(layout.directory()).findProcesses()).hasSize(VALIDATOR_COUNT);
        }
        // The timeout also limits the wait for a quorum at the start, which takes longer on a slow machine.
        CommandResult result;
        int timeoutSeconds = 4;
        do {
            timeoutSeconds *= 2;
            result = CommandResult.runCommand(
                    directory,
                    "pay",
                    "submit",
                    "--timeout-seconds",
                    timeoutSeconds,
                    "--config",
                    layout.getGatewayConfigFile(0));
        } while (result.errors().contains("expected quorumSize") && timeoutSeconds < 64);
        assertThat(result.exitCode()).isOne();
        assertThat(result.errors()).contains("disk is nearly full", "lines 1 to 1", "may still become final");
    }

    private Process startValidator(int validatorIndex) throws IOException {
        List<String> arguments = List.of(
                "validator",
                "run",
                "--config",
                layout.getValidatorConfigFile(validatorIndex).toString());
        return ValidatorJvm.createProcessBuilder(
                        List.of(), NausetCommand.class.getName(), arguments, layout.getLogFile(validatorIndex))
                .start();
    }

    private ProcessBuilder prepareSubmit(String name, int gatewayIndex) throws IOException {
        return CommandResult.createProcessBuilder(
                directory.resolve(name), "submit", "--config", layout.getGatewayConfigFile(gatewayIndex));
    }

    @Test
    void keepsEveryReceiptAfterSigkillOfAllValidatorsAndOneLostDisk() throws Exception {
        List<String> payloads =
                IntStream.range(0, 500).mapToObj(index -> "payment " + index).toList();
        CommandResult receipts = submitText(0, String.join("\n", payloads)).assertSuccess();

        Collection<ProcessHandle> processes =
                LocalCluster.open(layout.directory()).findProcesses().values();
        assertThat(processes).hasSize(VALIDATOR_COUNT);
        processes.forEach(ProcessHandle::destroyForcibly);
        ValidatorProcesses.stopProcesses(processes);
        MoreFiles.deleteRecursively(layout.getDataDirectory(3));
        // Validator 2 also returns with a rotated TLS key.
        TlsRotation.rotateTlsKey(directory, layout.getValidatorConfigFile(2));
        runClusterCommand("start").assertSuccess();

        assertThat(getField(submitText(0, "after restart").assertSuccess(), "sequence"))
                .containsExactly("500");
        for (int validatorIndex = 0; validatorIndex < VALIDATOR_COUNT; validatorIndex++) {
            CommandResult entries = readEntries(validatorIndex, payloads.size());
            assertThat(decodePayloads(entries)).isEqualTo(payloads);
            for (String fieldName : List.of("position", "gateway", "sequence", "height", "timestamp")) {
                assertThat(getField(entries, fieldName)).isEqualTo(getField(receipts, fieldName));
            }
        }
    }

    @Test
    @Timeout(value = 5, unit = TimeUnit.MINUTES)
    void exportsAForkProofFromARunningValidator() throws Exception {
        assertThat(runReaderCommand("forks", "list").assertSuccess().output()).isEmpty();
        runClusterCommand("stop").assertSuccess();
        Path forkerConfigFile = layout.getValidatorConfigFile(3);
        byte[] seed = SecretKeyFile.read(forkerConfigFile.resolveSibling("keys/validator.key"));
        TestLog.writeForkProof(
                layout.getDataDirectory(0),
                GenesisFile.read(layout.getGenesisFile()),
                0,
                3,
                Ed25519Keys.createSigningKey(seed));
        // A muted validator never becomes ready, so cluster start would time out.
        Process validator = startValidator(0);
        while (runReaderCommand("status", "--validator=0").exitCode() != 0) {
            assertThat(validator.isAlive()).isTrue();
        }

        CommandResult proofs = runReaderCommand("forks", "export").assertFailure("3 of 4 sources failed; validator 1");
        CommandResult result = CommandResult.runCommand(
                directory, proofs.output(), "forks", "verify", "--genesis", layout.getGenesisFile(), "-");
        assertThat(result.assertSuccess().output()).contains("\"validators\":[3]");
    }

    private CommandResult runReaderCommand(Object... arguments) throws Exception {
        return runCommand(ObjectArrays.concat(arguments, "--config=" + layout.getReaderConfigFile()));
    }

    private CommandResult submitText(int gatewayIndex, String text) throws Exception {
        return CommandResult.runCommand(
                directory, text, "submit", "--config", layout.getGatewayConfigFile(gatewayIndex));
    }

    private CommandResult readEntries(int validatorIndex, int entryCount) throws Exception {
        Path configFile = layout.getReaderConfigFile();
        return runCommand(
                        "tail",
                        "--config",
                        configFile,
                        "--from=0",
                        "--count",
                        entryCount,
                        "--validator",
                        validatorIndex)
                .assertSuccess();
    }

    private CommandResult verifyReceipts(String receipts) throws Exception {
        Path receiptsFile = Files.writeString(directory.resolve("receipts.jsonl"), receipts);
        return runCommand("receipt", "verify", "--genesis", layout.getGenesisFile(), receiptsFile);
    }

    private CommandResult runClusterCommand(String name) throws Exception {
        return runCommand("cluster", name, "--dir", layout.directory());
    }

    private CommandResult runCommand(Object... arguments) throws Exception {
        return CommandResult.runCommand(directory, "", arguments);
    }

    private static List<String> getField(CommandResult result, String fieldName) throws IOException {
        return result.parseLines().stream()
                .map(line -> line.get(fieldName))
                .map(JsonNode::asText)
                .toList();
    }

    private static List<String> decodePayloads(CommandResult entries) throws IOException {
        return getField(entries, "payload_base64").stream()
                .map(text -> new String(Base64.getDecoder().decode(text), UTF_8))
                .toList();
    }
}
