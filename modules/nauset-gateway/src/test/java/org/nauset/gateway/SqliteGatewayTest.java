package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.client.ClientException;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ErrorCode;

class SqliteGatewayTest extends DurableGatewayContract {
    @TempDir
    Path directory;

    @Override
    JournalSettings getJournal(String name) {
        return JournalSettings.createForSqlite(directory.resolve(name));
    }

    @Override
    void copyJournal(String sourceName, String targetName) throws IOException {
        Files.write(directory.resolve(targetName), Files.readAllBytes(directory.resolve(sourceName)));
    }

    /** The documented command. */
    @Override
    void executeBackup(String sourceName, String targetName) throws Exception {
        executeSql(sourceName, "VACUUM INTO '" + directory.resolve(targetName) + "'");
    }

    @Override
    String getFormat1DumpName() {
        return "format-1-sqlite.sql";
    }

    @Test
    void deadlineIsRefusedInProtocolVersion1() {
        try (DurableGateway gateway = DurableGateway.open(
                cluster.getContext(), cluster.getGatewayCredentials(0), GatewaySettings.DEFAULTS, getJournal("a"))) {
            FakeCluster.waitUntil(() -> gateway.submit("k", createPayload(0), Instant.now())
                    .handle((submission, failure) ->
                            failure.getMessage().contains("a deadline needs protocol_version=2"))
                    .join());
            assertRefused(gateway.find("k"), ErrorCode.NOT_FOUND);
        }
    }

    @Test
    void oneValidatorDoesNotConfirmThePayloadLimit() {
        try (DurableGateway gateway = DurableGateway.open(
                cluster.getContext(), cluster.getGatewayCredentials(0), GatewaySettings.DEFAULTS, getJournal("a"))) {
            waitForPhase(gateway, DurableStatus.Phase.ACTIVE);
            Bytes payload = Bytes.wrap(new byte[gateway.getMaxPayloadBytes() + 1]);
            FakeCluster.waitUntil(() -> gateway.submit("k", payload)
                    .handle((submission, failure) ->
                            failure instanceof ClientException error && error.getCode() == ErrorCode.MALFORMED)
                    .join());

            cluster.getValidators().stream().skip(1).forEach(FakeValidator::crash);
            assertRefused(gateway.submit("k", payload), ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void payloadWithinALimitThatTheConfirmationRevealsIsNotMalformed() throws Exception {
        committees.maxPayloadBytes = 100;
        DurableGateway gateway = openActiveGateway("a");
        committees.confirmationHandler = () -> committees.maxPayloadBytes = 200;
        Bytes payload = Bytes.wrap(new byte[200]);

        assertRefused(gateway.submit("k", payload), ErrorCode.UNAVAILABLE);
        waitForOutcome(gateway.submit("k", payload));
        assertThat(listOrderedPayloads()).containsExactly(payload);
    }

    @Test
    void rejectedSecondInstanceLeavesTheLockWithTheFirst() throws Exception {
        openActiveGateway("a");
        assertThatThrownBy(() -> openActiveGateway("a")).hasMessageContaining("another gateway is using");

        Path program = Files.writeString(directory.resolve("Probe.java"), """
                import java.nio.file.*;
                class Probe {
                    public static void main(String[] arguments) throws Exception {
                        var channel = java.nio.channels.FileChannel.open(Path.of(arguments[0]), StandardOpenOption.WRITE);
                        System.out.print(channel.tryLock() == null ? "held" : "free");
                    }
                }
                """);
        Process probe = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        program.toString(),
                        directory.resolve("a.lock").toString())
                .start();
        assertThat(probe.getInputStream()).hasContent("held");
    }

    @Test
    @ExpectedToFail(
            value = "before protocol version 3, equal fences and equal first keys give equal receipts",
            withExceptions = AssertionError.class)
    void journalsThatStartTogetherWithoutTagsPayOnce() throws Exception {
        committees.protocolVersion = Committee.EXPIRY_PROTOCOL_VERSION;
        setBehavior(Behavior.CENSOR);
        List<DurableGateway> instances = List.of(openFencingGateway("a"), openFencingGateway("b"));
        setBehavior(Behavior.HONEST);
        instances.forEach(instance -> waitForPhase(instance, DurableStatus.Phase.ACTIVE));
        setBehavior(Behavior.CENSOR);
        instances.forEach(instance -> submitKeys(instance, 0, 1));
        setBehavior(Behavior.HONEST);
        instances.forEach(instance -> payAndCommitKeys(instance, 1));

        setBehavior(Behavior.CENSOR);
        List<DurableSubmission> firstRows = submitKeys(instances.get(0), 1, 1);
        submitKeys(instances.get(1), 2, 1);
        List<DurableSubmission> secondRows = submitKeys(instances.get(1), 1, 1);
        instances.get(0).close();
        endCensorship(instances.get(1));
        releaseInstructions(firstRows, 1);
        releaseInstructions(secondRows, 1);
        assertThat(listOrderedPayloads()).doesNotHaveDuplicates();
    }

    @Test
    @ExpectedToFail("a pruned entry under a fenced number may be the payment of a lost key")
    void journalThatWasKilledDuringItsFenceAcceptsNewKeysAfterPruning() throws Exception {
        interruptFence("a");
        FakeCluster.waitForOutcome(cluster.openGateway(0).cancel(0));
        pruneHistory();

        payKeys(openActiveGateway("a"), 0, 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void instanceThatIsCutOffWhileItsEntriesArePrunedResumes(boolean isActive) throws Exception {
        DurableGateway first = openActiveGateway("a");
        payAndCommitKeys(first, 1);
        int entryCount = cluster.getLedger().getEntries().size();
        if (!isActive) {
            first.close();
        }
        setBehavior(Behavior.WITHHOLD);
        DurableGateway gateway = isActive ? first : openFencingGateway("a");
        if (isActive) {
            submitKeys(gateway, 1, 1);
        }
        FakeCluster.waitUntil(() -> cluster.getLedger().getEntries().size() > entryCount);
        pruneHistory();
        setBehavior(Behavior.HONEST);

        // Only a second session orders more than one fence.
        FakeCluster.waitUntil(() -> gateway.waitForTermination().isDone()
                || cluster.getLedger().getEntries().size() > entryCount + MIN_RESERVED_COUNT + 1);
        assertThat(gateway.waitForTermination()).isNotDone();
        waitForPhase(gateway, DurableStatus.Phase.ACTIVE);
        payKeys(gateway, 0, 1);
        if (isActive) {
            payKeys(gateway, 2, 1);
        } else {
            assertAmbiguous(gateway, 2);
        }
        assertThat(listOrderedPayloads()).doesNotHaveDuplicates();
    }

    @Test
    void orderedGatewayFinalizesTaggedKeysInTheOrderOfTheirSubmission() throws Exception {
        gatewaySettings = gatewaySettings.withOrdered(true);
        DurableGateway gateway = openActiveGateway("a");
        List<CompletableFuture<DurableSubmission>> replies = IntStream.range(0, MAX_KEY_COUNT)
                .mapToObj(index -> gateway.submit("tagged" + index, createPayload(index)))
                .toList();
        assertThat(replies.stream()
                        .map(reply -> waitForOutcome(reply).receipt().leaf().position()))
                .isSorted();
        assertOrderedOnce(replies.size());
    }

    @Test
    void secondInstanceIsRejected() throws Exception {
        DurableGateway first = openActiveGateway("a b?c=%20");
        assertThatThrownBy(() -> openActiveGateway("a b?c=%20")).hasMessageContaining("another gateway is using");
        payKeys(first, 0, 1);
    }
}
