package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.client.ClientException;
import org.nauset.client.fake.Behavior;
import org.nauset.client.fake.FakeCluster;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.version.ProtocolRules;

final class GatewayClaimTest {
    @AutoClose
    private final FakeCluster cluster = new FakeCluster(4, 1, List.of(), ProtocolRules.TAG_VERSION);

    GatewayClaimTest() throws IOException {}

    @Test
    void ownsOnlyTheEntriesThatNoOtherClaimHasSeenDespiteOneLiar() throws InterruptedException {
        cluster.getValidators().forEach(validator -> validator.contestedEndOrdinal = 1);
        cluster.getValidator(0).contestedEndOrdinal = 1000;
        try (GatewayClaim claim =
                GatewayClaim.acquire(cluster.getContext(), cluster.getGatewayCredentials(0), FakeCluster.TIMEOUT)) {
            assertThat(claim.isOwned(createLeaf(1))).isFalse();
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(cluster.openGateway(0), 0, 2));

            assertThatThrownBy(() -> claim.confirmOwnership(createLeaf(0), FakeCluster.TIMEOUT))
                    .hasMessageContaining("another process");
            claim.confirmOwnership(createLeaf(1), FakeCluster.TIMEOUT);
            assertThat(claim.isOwned(createLeaf(1))).isTrue();
        }
    }

    /** Validator 0 is down, and the standby of validator 1 votes at an address that no client knows. */
    @Test
    @ExpectedToFail(withExceptions = ClientException.class)
    void acquiresTheKeyWhileTheClusterOrdersWithAnUnannouncedStandby() throws InterruptedException {
        cluster.getValidator(0).crash();
        cluster.getValidator(1).crash();
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(cluster.openGateway(0), 0, 1));

        GatewayClaim.acquire(cluster.getContext(), cluster.getGatewayCredentials(0), Duration.ofSeconds(2))
                .close();
    }

    /** As after a restart of exactly a quorum, whose grants a waiting process has taken. */
    @Test
    void confirmsItsEntryWithoutAnyGrant() throws InterruptedException {
        try (GatewayClaim claim =
                GatewayClaim.acquire(cluster.getContext(), cluster.getGatewayCredentials(0), FakeCluster.TIMEOUT)) {
            cluster.getValidators().forEach(validator -> validator.isClaimedByOther = true);
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(cluster.openGateway(0), 0, 1));
            cluster.getValidator(3).setBehavior(Behavior.SILENT);

            claim.confirmOwnership(createLeaf(0), FakeCluster.TIMEOUT);

            assertThat(claim.isOwned(createLeaf(0))).isTrue();
        }
    }

    @Test
    void failsBeforeItsTimeoutIfTwoClaimsHaveSplitExactlyAQuorum() throws InterruptedException {
        cluster.getValidator(2).contestedEndOrdinal = 1;
        cluster.getValidator(3).setBehavior(Behavior.SILENT);
        try (GatewayClaim claim = acquireAndSubmit()) {
            assertThatThrownBy(() -> claim.confirmOwnership(createLeaf(0), FakeCluster.TIMEOUT))
                    .hasMessageContaining("another process");
        }
    }

    @Test
    void needsNoAssignmentForAnEntryWithARequestDigest() throws InterruptedException {
        cluster.activateSessionVersion();
        cluster.getValidators().forEach(validator -> validator.contestedEndOrdinal = 1000);
        try (GatewayClaim claim =
                GatewayClaim.acquire(cluster.getContext(), cluster.getGatewayCredentials(0), FakeCluster.TIMEOUT)) {
            EntryLeaf leaf = FakeCluster.waitForOutcome(cluster.openGateway(0).submit(FakeCluster.createPayload(0)))
                    .receipt()
                    .leaf();

            claim.confirmOwnership(leaf, FakeCluster.TIMEOUT);

            assertThat(claim.isOwned(leaf)).isTrue();
        }
    }

    private static EntryLeaf createLeaf(long ordinal) {
        return new EntryLeaf(
                WireFormat.V1,
                ordinal,
                EntryKind.INSTRUCTION,
                0,
                Digest.ZERO,
                ordinal,
                ordinal,
                Digest.ZERO,
                Attributes.NONE);
    }

    private GatewayClaim acquireAndSubmit() throws InterruptedException {
        GatewayClaim claim =
                GatewayClaim.acquire(cluster.getContext(), cluster.getGatewayCredentials(0), FakeCluster.TIMEOUT);
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(cluster.openGateway(0), 0, 1));
        return claim;
    }
}
