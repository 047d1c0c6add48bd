package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.GatewaySettings;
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
        Files.copy(directory.resolve(sourceName), directory.resolve(targetName));
    }

    @Test
    void deadlineIsRefusedInProtocolVersion1() {
        try (DurableGateway gateway = DurableGateway.open(
                cluster.getContext(), cluster.getGatewayCredentials(0), GatewaySettings.DEFAULTS, getJournal("a"))) {
            FakeCluster.waitUntil(() -> gateway.submit("k", FakeCluster.createPayload(0), Instant.now())
                    .handle((submission, failure) ->
                            failure.getMessage().contains("a deadline needs protocol_version=2"))
                    .join());
            assertRefused(gateway.find("k"), ErrorCode.NOT_FOUND);
        }
    }

    @Test
    void journalWithItsInodeButANewLockFileIsFenced() throws Exception {
        openActiveGateway("a").close();
        Files.delete(directory.resolve("a.lock"));
        openActiveGateway("a");
        assertThat(cluster.getLedger().getEntries()).hasSize(MAX_PENDING_SPAN);
    }

    @Test
    void secondInstanceIsRejected() throws Exception {
        DurableGateway first = openActiveGateway("a b?c=%20");
        assertThatThrownBy(() -> openActiveGateway("a b?c=%20")).hasMessageContaining("another gateway is using");
        payKeys(first, 0, 1);
    }
}
