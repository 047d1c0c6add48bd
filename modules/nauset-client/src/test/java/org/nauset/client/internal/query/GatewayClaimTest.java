package org.nauset.client.internal.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.FakeCluster;

final class GatewayClaimTest {
    @AutoClose
    private final FakeCluster cluster = new FakeCluster(4, 1);

    GatewayClaimTest() throws IOException {}

    @Test
    void ownsOnlyTheEntriesThatNoOtherClaimHasSeenDespiteOneLiar() throws InterruptedException {
        cluster.getValidators().forEach(validator -> validator.contestedEndOrdinal = 1);
        cluster.getValidator(0).contestedEndOrdinal = 1000;
        try (GatewayClaim claim =
                GatewayClaim.acquire(cluster.getContext(), cluster.getGatewayCredentials(0), FakeCluster.TIMEOUT)) {
            assertThat(claim.isOwned(1)).isFalse();
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(cluster.openGateway(0), 0, 2));

            assertThatThrownBy(() -> claim.confirmOwnership(0, FakeCluster.TIMEOUT))
                    .hasMessageContaining("another process");
            claim.confirmOwnership(1, FakeCluster.TIMEOUT);
            assertThat(claim.isOwned(1)).isTrue();
        }
    }
}
