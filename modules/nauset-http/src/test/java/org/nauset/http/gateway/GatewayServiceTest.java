package org.nauset.http.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.member.MemberClient;
import org.nauset.gateway.DurableGateway;
import org.nauset.gateway.DurableStatus;
import org.nauset.gateway.JournalSettings;
import org.nauset.http.server.HttpService;

class GatewayServiceTest {
    @Test
    void gatewayWithARevokedKeyIsNotReady(@TempDir Path directory) throws Exception {
        try (FakeCluster cluster = new FakeCluster(4, 1);
                DurableGateway gateway = DurableGateway.open(
                        cluster.getContext(),
                        cluster.getGatewayCredentials(0),
                        GatewaySettings.DEFAULTS,
                        JournalSettings.createForSqlite(directory.resolve("journal.sqlite")))) {
            FakeCluster.waitUntil(() -> gateway.getStatus().phase() == DurableStatus.Phase.ACTIVE);
            new MemberClient(cluster.getContext(), cluster.getMemberCredentials(0))
                    .revokeClient(cluster.getGatewayCredentials(0).getCaller().toIdentity(), FakeCluster.TIMEOUT);
            FakeCluster.waitUntil(() -> gateway.getStatus().phase() == DurableStatus.Phase.ACTIVE
                    && gateway.getStatus().detail().contains("revoked"));

            HttpService.Health health = new GatewayService(gateway, false).getHealth();

            assertThat(health.isReady()).as("%s", health).isFalse();
        }
    }
}
