package org.nauset.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.reader.HistoryClient;
import org.nauset.protocol.encoding.Digest;

class SequenceLookupTest {
    /** The leaf of an open_session entry has the sequence number 0 too. */
    @Test
    void liarCannotAnswerWithTheReceiptOfASessionStart() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1);
                ClusterClient client = new ClusterClient(cluster.getContext(), cluster.getGatewayCredentials(0));
                HistoryClient history = new HistoryClient(cluster.getContext(), cluster.getReaderCredentials())) {
            cluster.openSession(0);
            cluster.getValidator(0).ignoresKindInLookups = true;
            Digest gatewayId =
                    cluster.getContext().getGenesis().initialClients().get(0).computeId();

            assertThat(client.findReceipt(0)).isEmpty();
            assertThatThrownBy(() -> history.fetchReceipt(gatewayId, 0)).hasMessageStartingWith("NOT_FOUND");
        }
    }
}
