package org.nauset.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.nauset.client.fake.FakeCluster;
import org.nauset.client.fake.FakeValidator;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewayClaim;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.reader.EntryReader;
import org.nauset.protocol.control.Proposal;
import org.nauset.protocol.control.ProposalBuilder;
import org.nauset.protocol.epoch.EpochProof;
import org.nauset.protocol.genesis.Member;

/** Epoch 1 removes member 0, and epoch 2 member 1. */
final class EpochFollowingTest {
    @AutoClose
    private final FakeCluster cluster = new FakeCluster(7, 7);

    private final Proposal first = new ProposalBuilder(cluster.getContext().getCommittee(), 0)
            .removeMember(0)
            .build();
    private final EpochProof firstProof = cluster.createEpochProof(first, 5);
    private final EpochProof secondProof = cluster.createEpochProof(
            new ProposalBuilder(first.committee(), 0).removeMember(1).build(), 5);

    EpochFollowingTest() throws IOException {}

    @Test
    void savesProofsAndNeverRegresses(@TempDir Path directory) throws IOException {
        Path file = directory.resolve("epochs.json");
        cluster.getValidator(2).setEpochProofs(firstProof, secondProof);
        cluster.getValidator(3).setEpochProofs(firstProof);
        try (ClientContext current = cluster.openContext(file);
                ClientContext lagging = cluster.openContext(file)) {
            assertThat(queryValidator(current, 2)).isEqualTo(2);
            assertThat(queryValidator(current, 3)).isEqualTo(2);
            assertThat(queryValidator(lagging, 3)).isOne();
        }
        try (ClientContext restarted = cluster.openContext(file)) {
            assertThat(restarted.getCommittee().members())
                    .map(Member::memberIndex)
                    .containsExactly(2, 3, 4, 5, 6);
        }
        Files.writeString(file, "{}");
        assertThatThrownBy(() -> cluster.openContext(file)).hasMessageContaining("epochs.json");
    }

    @Test
    void continuesIfTheEpochFileCannotBeWritten(@TempDir Path directory) {
        cluster.getValidator(2).setEpochProofs(firstProof);
        try (ClientContext context = cluster.openContext(directory.resolve("missing/epochs.json"))) {
            assertThat(queryValidator(context, 2)).isOne();
        }
    }

    @Test
    void ignoresAProofWithoutAQuorumAndAcceptsAValidOneAfterwards() {
        cluster.getValidator(2).setEpochProofs(cluster.createEpochProof(first, 4));
        cluster.getValidator(3).setEpochProofs(firstProof);
        assertThat(queryValidator(cluster.getContext(), 2)).isZero();
        assertThat(cluster.getValidator(2).getEpochRequestCount()).isOne();
        assertThat(queryValidator(cluster.getContext(), 3)).isOne();
    }

    @Test
    void gatewayLearnsFromItsReceiptStreamAndLeavesARemovedValidator() {
        Gateway gateway = cluster.openGateway(0);
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 1));
        cluster.getValidators().forEach(validator -> validator.setEpochProofs(firstProof));
        FakeCluster.waitUntil(() -> {
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 1));
            return gateway.getStatistics().primaryValidatorIndex() > 0
                    && cluster.getContext().getCommittee().epoch() > 0;
        });
        assertThat(cluster.getContext().getEpochChain().getNewest().getNumber()).isOne();
    }

    @Test
    void idleGatewayLearnsOfAnEpochForItsContext() {
        Gateway gateway = cluster.openGateway(3);
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 1));
        // Each new link's first call would report the epoch.
        FakeCluster.waitUntil(() -> gateway.getStatistics().linkCount() == 5);
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 1, 1));

        cluster.getValidators().forEach(validator -> validator.setEpochProofs(firstProof));

        FakeCluster.waitUntil(() -> cluster.getContext().getCommittee().epoch() == 1);
    }

    @Test
    void fetchesAnEpochThatTheFirstValidatorsConceal() {
        cluster.getValidators().subList(4, 7).forEach(validator -> validator.setEpochProofs(firstProof));

        try (ClusterClient client = new ClusterClient(cluster.getContext(), cluster.getReaderCredentials())) {
            assertThat(client.fetchEpochs().getNewest().getNumber()).isOne();
        }
    }

    @Test
    void newestEpochIsUnknownWithoutAQuorum() {
        cluster.getValidators().subList(4, 7).forEach(FakeValidator::crash);

        try (ClusterClient client = new ClusterClient(cluster.getContext(), cluster.getReaderCredentials())) {
            assertThatThrownBy(client::fetchEpochs).hasMessageContaining("the newest epoch is unknown");
            assertThatThrownBy(() -> client.getStatus(7)).hasMessageContaining("the newest epoch is unknown");
            assertThat(client.getStatus(3).getEpoch()).isZero();
        }
    }

    @Test
    void validatorThatCannotProveItsEpochDoesNotConfirmAnEarlierOne() {
        EpochProof invalidProof = cluster.createEpochProof(first, 4);
        cluster.getValidators().subList(4, 7).forEach(validator -> validator.setEpochProofs(invalidProof));

        try (ClusterClient client = new ClusterClient(cluster.getContext(), cluster.getReaderCredentials())) {
            assertThatThrownBy(client::fetchEpochs).hasMessageContaining("the newest epoch is unknown");
        }
    }

    @Test
    void readerLeavesARemovedValidator() {
        Gateway gateway = cluster.openGateway(2);
        try (EntryReader reader = EntryReader.open(cluster.getContext(), cluster.getReaderCredentials(), 0)) {
            readUntilSource(reader, gateway, index -> index == 0);
            cluster.getValidator(0).setEpochProofs(firstProof);
            readUntilSource(
                    reader,
                    gateway,
                    index -> index > 0 && cluster.getContext().getCommittee().epoch() == 1);
        }
    }

    @Test
    void startDiscoveryUsesTheQuorumOfTheNewestEpoch() {
        FakeCluster.assertAllFinal(FakeCluster.submitPayloads(cluster.openGateway(6), 0, 3));
        cluster.getValidators().forEach(validator -> validator.setEpochProofs(firstProof, secondProof));
        // Four are a quorum of epoch 2, but not of the genesis.
        cluster.getValidators().subList(0, 3).forEach(FakeValidator::crash);
        assertThat(GatewayStart.discover(cluster.getContext(), cluster.getGatewayCredentials(6), FakeCluster.TIMEOUT)
                        .nextSequence())
                .isEqualTo(3);
    }

    @Test
    void claimUsesTheQuorumOfTheNewestEpoch() throws InterruptedException {
        cluster.getValidators().forEach(validator -> validator.setEpochProofs(firstProof, secondProof));
        cluster.getValidators().subList(0, 3).forEach(FakeValidator::crash);
        GatewayClaim.acquire(cluster.getContext(), cluster.getGatewayCredentials(6), FakeCluster.TIMEOUT)
                .close();
        assertThat(cluster.getContext().getCommittee().epoch()).isEqualTo(2);
    }

    private static void readUntilSource(EntryReader reader, Gateway gateway, IntPredicate isExpected) {
        FakeCluster.waitUntil(() -> {
            FakeCluster.assertAllFinal(FakeCluster.submitPayloads(gateway, 0, 1));
            assertThat(reader.readBlock(FakeCluster.TIMEOUT)).isNotNull();
            return isExpected.test(reader.getStatistics().sourceIndex());
        });
    }

    /** Returns the context's epoch afterwards. */
    private int queryValidator(ClientContext context, int validatorIndex) {
        try (ClusterClient client = new ClusterClient(context, cluster.getReaderCredentials())) {
            client.getStatus(validatorIndex);
        }
        return context.getCommittee().epoch();
    }
}
