package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.nauset.client.fake.FakeCluster.waitUntil;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.client.ClientException;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.SessionConfirmer;
import org.nauset.gateway.DurableStatus.Phase;
import org.nauset.gateway.internal.store.SqliteDatabases;
import org.nauset.gateway.internal.store.TestDatabases;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;

class SqliteGatewayTest extends GatewayFixture {
    SqliteGatewayTest() {
        product = TestDatabases.Product.SQLITE;
    }

    @Test
    void oneValidatorDoesNotConfirmThePayloadLimit() throws Exception {
        try (DurableGateway gateway = DurableGateway.open(
                cluster.getContext(), cluster.getGatewayCredentials(0), GatewaySettings.DEFAULTS, getJournal("a"))) {
            waitForPhase(gateway, Phase.ACTIVE);
            Bytes payload = Bytes.wrap(new byte[gateway.getMaxPayloadBytes() + 1]);
            FakeCluster.waitUntil(() -> gateway.submit("k", payload)
                    .handle((submission, failure) ->
                            failure instanceof ClientException error && error.getCode() == ErrorCode.MALFORMED)
                    .join());

            cluster.getValidators().stream().skip(1).forEach(FakeValidator::crash);
            FakeCluster.waitUntil(
                    () -> cluster.getValidators().stream().skip(1).noneMatch(FakeValidator::hasConnections));
            assertRefused(gateway.submit("k", payload), ErrorCode.UNAVAILABLE);
        }
    }

    @Test
    void payloadWithinALimitThatTheConfirmationRevealsIsNotMalformed() throws Exception {
        maxPayloadBytes = 100;
        DurableGateway gateway = openActiveGateway("a");
        limitConfirmation = () -> {
            maxPayloadBytes = 200;
            return true;
        };
        Bytes payload = Bytes.wrap(new byte[200]);

        assertRefused(gateway.submit("k", payload), ErrorCode.UNAVAILABLE);
        waitForOutcome(gateway.submit("k", payload));
        assertThat(listOrderedPayloads()).containsExactly(payload);
    }

    @Test
    void rejectedSecondInstanceLeavesTheLockWithTheFirst() throws Exception {
        openActiveGateway("a");
        assertThatThrownBy(() -> openActiveGateway("a")).hasMessageContaining("another gateway is using");

        Path program =
                Files.writeString(((SqliteDatabases) databases).directory().resolve("Probe.java"), """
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
                        ((SqliteDatabases) databases)
                                .directory()
                                .resolve("a.lock")
                                .toString())
                .start();
        assertThat(probe.getInputStream()).hasContent("held");
    }

    @Test
    void burstOfLargePayloadsIsSplitIntoTransactionsOfFourMebibytes() throws Exception {
        DurableGateway gateway = openGateway(addFaults(getJournal("a")));
        waitForPhase(gateway, Phase.ACTIVE);
        setBehavior(Behavior.CENSOR);
        faults.resumeSignal = new CountDownLatch(1);
        List<CompletableFuture<DurableSubmission>> replies = IntStream.range(0, 512)
                .mapToObj(index -> gateway.submit("k" + index, Bytes.wrap(new byte[32 << 10])))
                .toList();
        faults.resumeSignal.countDown();

        replies.forEach(GatewayFixture::waitForResult);
        assertThat(faults.insertCommitCount.get()).isGreaterThanOrEqualTo(4);
    }

    @Test
    void secondInstanceIsRejected() throws Exception {
        DurableGateway first = openActiveGateway("a b?c=%20");
        assertThatThrownBy(() -> openActiveGateway("a b?c=%20")).hasMessageContaining("another gateway is using");
        payKeys(first, 0, 1);
    }

    @Test
    void orderedGatewayFinalizesKeysInTheOrderOfTheirSubmission() throws Exception {
        gatewaySettings = gatewaySettings.withOrdered(true);
        DurableGateway gateway = openActiveGateway("a");
        List<CompletableFuture<DurableSubmission>> replies = IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> gateway.submit("other" + index, createPayload(index)))
                .toList();
        assertThat(replies.stream()
                        .map(reply -> waitForOutcome(reply).receipt().leaf().position()))
                .isSorted();
        assertOrderedOnce(replies.size());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replayLeavesAValidatorThatWithholdsTheReceipts(boolean isRevoked) throws Exception {
        DurableGateway first = openActiveGateway("a");
        payKeys(first, 0, 1);
        first.close();
        if (isRevoked) {
            revokeKey(cluster.getGatewayCredentials(0));
        }
        cluster.getValidator(0).setBehavior(Behavior.WITHHOLD);

        payKeys(openActiveGateway("empty"), 0, 1);
        assertOrderedOnce(1);
    }

    @Test
    void replayOfAPendingKeyLeavesAValidatorThatWithholdsTheReceipts() throws Exception {
        withholdKeys(openActiveGateway("a"), 0, 1);
        orderWithheldKey(0);
        cluster.getValidator(0).setBehavior(Behavior.WITHHOLD);

        payKeys(openActiveGateway("a"), 0, 2);
        assertOrderedOnce(2);
    }

    @Test
    void startWaitsForSilentValidators() throws Exception {
        startTimeout = Duration.ZERO;
        setBehavior(Behavior.SILENT);
        DurableGateway gateway = openGateway(getJournal("a"));
        waitUntil(() -> gateway.getStatus().detail().contains("waiting for a quorum")
                && cluster.getValidators().stream().allMatch(FakeValidator::hasConnections));
        setBehavior(Behavior.HONEST);

        waitForPhase(gateway, Phase.ACTIVE);
        payKeys(gateway, 0, 1);
    }

    @Test
    void sessionIsConfirmedOnlyByAQuorumThatKnowsNoLaterOne() throws Exception {
        openActiveGateway("a").close();
        try (SessionConfirmer confirmer =
                new SessionConfirmer(cluster.getContext(), cluster.getGatewayCredentials(0))) {
            cluster.getValidator(3).crash();
            waitUntil(() -> waitForResult(confirmer.confirmSession(1, () -> 1)));

            openActiveGateway("b").close();
            assertThat(waitForResult(confirmer.confirmSession(1, () -> 1))).isFalse();
            waitUntil(() -> waitForResult(confirmer.confirmSession(2, () -> 2)));
            assertThat(waitForResult(confirmer.confirmSession(2, () -> 1))).isFalse();

            cluster.getValidator(2).crash();
            assertThat(waitForResult(confirmer.confirmSession(2, () -> 2))).isFalse();
        }
    }

    @Test
    void fileOfAStoppedInstanceHasNoDecidedPayload(@TempDir Path directory) throws Exception {
        Path file = directory.resolve("journal.sqlite");
        String text = "ACCOUNT-7 ";
        try (DurableGateway gateway = openGateway(JournalSettings.createForSqlite(file))) {
            waitForOutcome(gateway.submit("a", Bytes.wrap(text.repeat(2000).getBytes(StandardCharsets.US_ASCII))));
            // Its reply follows the outcome's commit.
            waitForResult(gateway.find("a"));
        }

        assertThat(Files.readString(file, StandardCharsets.ISO_8859_1).contains(text))
                .isFalse();
    }
}
