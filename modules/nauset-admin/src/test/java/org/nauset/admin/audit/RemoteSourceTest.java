package org.nauset.admin.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.gateway.Gateway;
import org.nauset.protocol.block.BlockHeader;

class RemoteSourceTest {
    @Test
    void continuesAfterWhatTheValidatorHasPrunedSinceItsStatus() throws IOException {
        try (FakeCluster cluster = new FakeCluster(4, 1)) {
            Gateway gateway = cluster.openGateway(0);
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 10));
            int retainedPosition = cluster.getLedger().getEntries().size();
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 10, 10));
            cluster.getValidator(1).setFirstRetainedPosition(retainedPosition);
            cluster.getValidator(1)
                    .setStatusFilter(
                            status -> status.setFirstRetainedPosition(0).setNextPosition(retainedPosition + 10L));

            try (Stream<BlockHeader> headers =
                    new RemoteSource(cluster.getContext(), cluster.getReaderCredentials(), 1, 0).readHeaders()) {
                assertThat(headers.flatMapToLong(
                                header -> LongStream.range(header.firstPosition(), header.getEndPosition())))
                        .isEqualTo(LongStream.range(retainedPosition, retainedPosition + 10L)
                                .boxed()
                                .toList());
            }
        }
    }
}
