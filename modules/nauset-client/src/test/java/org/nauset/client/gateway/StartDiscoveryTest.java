package org.nauset.client.gateway;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.FakeCluster;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Committee;

class StartDiscoveryTest {
    @AutoClose
    private final FakeCluster cluster = new FakeCluster(16, 1);

    StartDiscoveryTest() throws IOException {}

    /** The interrupt ends the scan at its next wait, so only the lookups that it has started without waiting arrive. */
    @Test
    void scansAllValidatorsOfTheQuorumConcurrently() {
        try (Gateway gateway = cluster.openGateway(0)) {
            FakeCluster.assertAllFinal(List.of(gateway.submit(512, Bytes.EMPTY)));
        }
        cluster.getValidators().forEach(validator -> {
            validator.listsFinalSequences = false;
            validator.answersLookups = false;
        });
        Committee committee = cluster.getContext().getCommittee();
        long deadlineNanos = System.nanoTime() + FakeCluster.TIMEOUT.toNanos();

        try (StartDiscovery discovery =
                new StartDiscovery(cluster.getContext(), cluster.getGatewayCredentials(0), committee, deadlineNanos)) {
            FutureTask<GatewayStart> scan = new FutureTask<>(discovery::discoverStart);
            new Thread(scan).start();
            FakeCluster.waitUntil(() -> countAskedValidators() > 0);
            scan.cancel(true);

            FakeCluster.waitUntil(() -> countAskedValidators() == committee.getQuorumSize());
        }
    }

    private long countAskedValidators() {
        return cluster.getValidators().stream()
                .filter(validator -> validator.getLookupCount() > 0)
                .count();
    }
}
