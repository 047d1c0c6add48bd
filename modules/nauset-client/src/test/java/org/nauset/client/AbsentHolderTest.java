package org.nauset.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.reader.EntryReader;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.epoch.EpochProof;

/** Epoch 1 names member 3 absent, and only its validator retains position 0. */
final class AbsentHolderTest {
    @AutoClose
    private final FakeCluster cluster = new FakeCluster(4, 1);

    AbsentHolderTest() throws IOException {
        cluster.orderInstruction(0, Attributes.NONE);
        cluster.orderInstruction(1, Attributes.NONE);
        EpochProof proof = cluster.createEpochProof(
                new ProposalBuilder(cluster.getContext().getCommittee(), 0)
                        .setAbsentMembers(List.of(3))
                        .build(),
                4);
        cluster.getValidators().forEach(validator -> validator.setEpochProofs(proof));
        cluster.getValidators().subList(0, 3).forEach(validator -> validator.setFirstRetainedPosition(1));
        try (ClusterClient client = new ClusterClient(cluster.getContext(), cluster.getReaderCredentials())) {
            assertThat(client.fetchEpochs().getNewest().getNumber()).isOne();
        }
    }

    @Test
    void readerGetsTheEntry() {
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 0)) {
            assertThat(reader.readBlock(FakeCluster.TIMEOUT).entries().get(0).position())
                    .isZero();
        }
    }

    @Test
    void queryGetsTheReceipt() {
        try (ClusterClient client = new ClusterClient(cluster.getContext(), cluster.getGatewayCredentials(0))) {
            assertThat(client.findReceipt(0)).isPresent();
        }
    }

    @Test
    void readerReportsPrunedOnceTheAbsentValidatorHasAnswered() {
        cluster.getValidator(3).setFirstRetainedPosition(1);
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 0)) {
            assertThatThrownBy(() -> reader.readBlock(FakeCluster.TIMEOUT)).hasMessageStartingWith("PRUNED");
        }
    }
}
