package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.GatewaySettings;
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
    @ExpectedToFail("before protocol version 3, a cancellation's entry cannot name its key")
    void cancelledKeyOfALostJournalStaysCancelledInProtocolVersion2() throws Exception {
        committees.protocolVersion = Committee.EXPIRY_PROTOCOL_VERSION;
        DurableGateway first = openActiveGateway("a");
        setBehavior(Behavior.CENSOR);
        submitKeys(first, 0, 1);
        waitForResult(first.cancel("k0"));
        endCensorship(first);
        openActiveGateway("a").close();

        waitForOutcome(openActiveGateway("empty").submit("k0", createPayload(0)));
        assertOrderedOnce(0);
    }

    @Test
    @ExpectedToFail("a pruned entry under a fenced number may be the payment of a lost key")
    void journalThatWasKilledDuringItsFenceOpensAfterPruning() throws Exception {
        setBehavior(Behavior.CENSOR);
        startTimeout = Duration.ZERO;
        DurableGateway first = openGateway(getJournal("a"), 0);
        FakeCluster.waitUntil(() -> first.getStatus().gateway() != null);
        endCensorship(first);
        FakeCluster.waitForOutcome(cluster.openGateway(0).cancel(0));
        pruneHistory();

        startTimeout = FakeCluster.TIMEOUT;
        payKeys(openActiveGateway("a"), 0, 1);
    }

    @Test
    void secondInstanceIsRejected() throws Exception {
        DurableGateway first = openActiveGateway("a b?c=%20");
        assertThatThrownBy(() -> openActiveGateway("a b?c=%20")).hasMessageContaining("another gateway is using");
        payKeys(first, 0, 1);
    }
}
