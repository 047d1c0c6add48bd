package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.simulator.cluster.SimulatedProcess;

class LatentDamageTest {
    @Test
    void scrubRepairsDifferentDamageAtEveryValidatorWithoutARestart() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.gcDepth = 10;
            script.snapshotInterval = 10;
            script.storeCustomizer =
                    settings -> settings.withSegmentBytes(64 << 10).withScrub(32 << 20, 1000);
        });
        List<Integer> indexes = cluster.listRunningIndexes();
        List<SimulatedProcess> processes =
                indexes.stream().map(cluster::getProcess).toList();
        // Only the first segments are sealed, so the damaged ones cover the same heights.
        cluster.runByteLoad(1000, 100, indexes);
        List<Runnable> flips = indexes.stream()
                .map(index -> cluster.getValidator(index).getDisk().prepareSealedFileFlip())
                .toList();
        List<CertifiedBlock> blocks = cluster.waitForIdenticalBlocks(100);
        LongRanges oldHeights = LongRanges.of(1, 100);

        for (int index : indexes) {
            // A flip in an index or an empty unit destroys no block.
            for (int flipCount = 0;
                    findDamagedHeights(cluster, index, oldHeights).isEmpty();
                    flipCount++) {
                assertThat(flipCount).isLessThan(100);
                flips.get(index).run();
            }
        }
        cluster.runFor(10_000);

        for (int index : indexes) {
            assertThat(findDamagedHeights(cluster, index, oldHeights)).isEqualTo(LongRanges.EMPTY);
            assertThat(cluster.getProcess(index)).isSameAs(processes.get(index));
            cluster.assertStoredBlocks(index, blocks);
        }
    }

    private static LongRanges findDamagedHeights(ScriptedCluster cluster, int index, LongRanges heights) {
        return heights.subtract(cluster.getValidator(index).getDisk().getData().readIntactHeights());
    }
}
