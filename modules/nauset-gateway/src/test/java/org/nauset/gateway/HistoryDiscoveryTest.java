package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.GatewayStart;

class HistoryDiscoveryTest {
    @ParameterizedTest
    @CsvSource({"10, 10", "9, 7"})
    void repeatsADiscoveryWhoseOrdinalLagsOnlyWithinTheJournalsNumbers(long exactEndSequence, long expectedOrdinal) {
        Iterator<GatewayStart> replies = List.of(
                        new GatewayStart(7, 10, Map.of(), Set.of(8L)), new GatewayStart(10, 10, Map.of(), Set.of(8L)))
                .iterator();
        try (HistoryDiscovery discovery =
                new HistoryDiscovery(replies::next, /* firstOrdinal= */ 1, exactEndSequence, () -> {})) {
            discovery.startThread();
            FakeCluster.waitUntil(() -> discovery.getHistory() != null);

            assertThat(discovery.getHistory().nextOrdinal()).isEqualTo(expectedOrdinal);
        }
    }
}
