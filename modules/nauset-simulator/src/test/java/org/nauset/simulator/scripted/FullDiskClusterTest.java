package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.simulator.cluster.SimulatedProcess;

class FullDiskClusterTest {
    private static final List<Integer> ALL_INDEXES = List.of(0, 1, 2, 3);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 4})
    void validatorsWithFullDisksSignNothingServeReadsAndResume(int fullCount) {
        ScriptedCluster cluster = new ScriptedCluster(_ -> {});
        cluster.runLoad(0, 100, ALL_INDEXES);
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(10);
        List<Integer> fullIndexes = ALL_INDEXES.subList(0, fullCount);
        SimulatedProcess process = cluster.getProcess(0);

        fullIndexes.forEach(
                index -> cluster.getValidator(index).getDisk().getData().setFull(true));
        cluster.runFor(500);
        long lastSignedRound = cluster.getStatus(0).lastSignedRound();
        cluster.runFor(15_000);

        assertThat(cluster.getStatus(0).lastSignedRound()).isEqualTo(lastSignedRound);
        cluster.assertStoredBlocks(0, blocks);

        fullIndexes.forEach(
                index -> cluster.getValidator(index).getDisk().getData().setFull(false));
        cluster.waitForIdenticalBlocks(10);
        cluster.runLoad(100, 100, ALL_INDEXES);

        assertThat(ScriptedCluster.listEntries(cluster.waitForIdenticalBlocks(10)))
                .hasSize(200);
        assertThat(cluster.getProcess(0)).isSameAs(process);
    }
}
