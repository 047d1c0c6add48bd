package org.nauset.client.internal.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.Behavior;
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

    /** As after a restart of exactly a quorum, whose grants a waiting process has taken. */
    @Test
    void confirmsItsEntryWithoutAnyGrant() throws InterruptedException {
        try (GatewayClaim claim =
                GatewayClaim.acquire(cluster.getContext(), cluster.getGatewayCredentials(0), FakeCluster.TIMEOUT)) {
            cluster.getValidators().forEach(validator -> validator.isClaimedByOther = true);
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(cluster.openGateway(0), 0, 1));
            cluster.getValidator(3).setBehavior(Behavior.SILENT);

            claim.confirmOwnership(0, FakeCluster.TIMEOUT);

            assertThat(claim.isOwned(0)).isTrue();
        }
    }

    @Test
    void failsBeforeItsTimeoutIfTwoClaimsHaveSplitExactlyAQuorum() throws InterruptedException {
        cluster.getValidator(2).contestedEndOrdinal = 1;
        cluster.getValidator(3).setBehavior(Behavior.SILENT);
        try (GatewayClaim claim = acquireAndSubmit()) {
            assertThatThrownBy(() -> claim.confirmOwnership(0, FakeCluster.TIMEOUT))
                    .hasMessageContaining("another process");
        }
    }

    @Test
    void acceptsTheGrantsOfValidatorsThatAssignNoEntries() throws InterruptedException {
        cluster.getValidators().forEach(validator -> validator.assignsEntries = false);
        try (GatewayClaim claim = acquireAndSubmit()) {
            claim.confirmOwnership(0, FakeCluster.TIMEOUT);

            assertThat(claim.isOwned(0)).isTrue();
        }
    }

    private GatewayClaim acquireAndSubmit() throws InterruptedException {
        GatewayClaim claim =
                GatewayClaim.acquire(cluster.getContext(), cluster.getGatewayCredentials(0), FakeCluster.TIMEOUT);
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(cluster.openGateway(0), 0, 1));
        return claim;
    }
}
