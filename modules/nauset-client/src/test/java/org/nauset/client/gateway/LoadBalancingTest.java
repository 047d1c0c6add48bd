package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.FakeCluster;

class LoadBalancingTest {
    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);

    @Test
    void gatewayAddsALinkAfterABacklogReportWithoutARefusal() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            cluster.getValidator(0).setHasBacklog(true);
            Gateway gateway = cluster.openGateway(0);
            List<Submission> submissions = new ArrayList<>();

            FakeCluster.waitUntil(() -> {
                // Each burst is final before the next, so the rate stays below what one link carries.
                List<Submission> burst = FakeCluster.submitPayloads(gateway, submissions.size(), 8);
                submissions.addAll(burst);
                FakeCluster.assertAllFinal(burst);
                return cluster.getValidator(0).getEnvelopeCount() < submissions.size();
            });

            assertThat(cluster.getLedger().getEntries()).hasSize(submissions.size());
            assertThat(gateway.getStatistics().failoverCount()).isZero();
        }
    }

    @Test
    void backlogAtMostDoublesTheLinksUpToOnePer32OpenEnvelopes() {
        assertThat(LinkDemand.computeReliefCount(2, 320)).isEqualTo(2);
        assertThat(LinkDemand.computeReliefCount(8, 320)).isEqualTo(3);
        assertThat(LinkDemand.computeReliefCount(12, 320)).isZero();
        assertThat(LinkDemand.computeReliefCount(1, 0)).isZero();
    }

    @Test
    void validatorsWithoutABacklogAreTrustedOnlyIfOneMustBeHonest() throws IOException {
        try (FakeCluster cluster = new FakeCluster(7, 1)) {
            ValidatorSelector selector = new ValidatorSelector(cluster.getContext(), cluster.getGatewayCredentials(0));
            long nowNanos = System.nanoTime();
            List.of(0, 1, 2, 3, 4).forEach(validatorIndex -> selector.recordBacklog(validatorIndex, nowNanos));
            List<Integer> alternatives = listWithoutBacklog(selector, nowNanos);
            assertThat(alternatives).containsExactlyInAnyOrder(5, 6);
            assertThat(selector.mayAllBeFaulty(
                            alternatives.size(),
                            selector.listAvailable(nowNanos).size()))
                    .isTrue();

            selector.avoidValidator(0, nowNanos);
            assertThat(selector.mayAllBeFaulty(
                            alternatives.size(),
                            selector.listAvailable(nowNanos).size()))
                    .isFalse();
        }
    }

    @Test
    void formerCensorIsNoAlternativeAfterItsPenalty() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            ValidatorSelector selector = new ValidatorSelector(cluster.getContext(), cluster.getGatewayCredentials(0));
            long nowNanos = System.nanoTime();
            cluster.getContext().getDirectory().getHealth(3).markFaulty(nowNanos);

            assertThat(selector.listAvailable(nowNanos + 60 * SECOND_NANOS)).contains(3);
            assertThat(listWithoutBacklog(selector, nowNanos + 60 * SECOND_NANOS))
                    .containsExactlyInAnyOrder(0, 1, 2);
            assertThat(listWithoutBacklog(selector, nowNanos + 700 * SECOND_NANOS))
                    .contains(3);
        }
    }

    @Test
    void addedLinksAreSurplusOnlyAfterTheHoldTime() {
        LinkDemand demand = new LinkDemand(0);
        assertThat(demand.hasSurplus(2, 0)).isTrue();

        assertThat(demand.recordLostLink(31, 0)).isFalse();
        assertThat(demand.recordLostLink(32, 0)).isTrue();

        assertThat(demand.hasSurplus(2, 19 * SECOND_NANOS)).isFalse();
        assertThat(demand.hasSurplus(2, 20 * SECOND_NANOS)).isTrue();
    }

    @Test
    void gatewayThatIsRefusedAwayFromHomeNeedsASecondLink() {
        LinkDemand demand = new LinkDemand(0);

        assertThat(demand.computeNeededCount(1, true, 0)).isEqualTo(1);
        assertThat(demand.computeNeededCount(0, false, 0)).isEqualTo(1);
        assertThat(demand.computeNeededCount(1, false, 0)).isEqualTo(2);
        assertThat(demand.computeNeededCount(640, true, 0)).isEqualTo(10);
    }

    private static List<Integer> listWithoutBacklog(ValidatorSelector selector, long nowNanos) {
        return selector.filterWithoutBacklog(selector.listAvailable(nowNanos), nowNanos);
    }
}
