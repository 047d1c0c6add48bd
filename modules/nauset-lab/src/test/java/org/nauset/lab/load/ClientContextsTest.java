package org.nauset.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.nauset.client.ClientContext;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;

class ClientContextsTest {
    private static final Genesis GENESIS =
            DealtCluster.dealLocalCluster(4, 3, new Random(1)).genesis();

    @Test
    void sharesAContextOnlyWithinAGroupAndUntilAllOfItsGatewaysStop() {
        try (ClientContexts contexts = new ClientContexts(GENESIS, List.of(), 1, List.of(0, 1, 2), 2)) {
            ClientContext first = contexts.acquireContext(0);
            assertThat(contexts.acquireContext(1)).isSameAs(first);
            assertThat(contexts.acquireContext(2)).isNotSameAs(first).isNotSameAs(contexts.getRootContext());
            contexts.releaseContext(0);
            assertThat(contexts.acquireContext(0)).isSameAs(first);
            contexts.releaseContext(0);
            contexts.releaseContext(1);
            assertThat(contexts.acquireContext(0)).isNotSameAs(first);
        }
    }
}
