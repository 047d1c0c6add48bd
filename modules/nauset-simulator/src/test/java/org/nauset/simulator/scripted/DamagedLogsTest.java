package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.consensus.port.CoreStatus;

/** More than f validators find damage in their replay windows after a crash of all. */
class DamagedLogsTest {
    private static final List<Integer> DAMAGED_INDEXES = List.of(0, 1);

    private final ScriptedCluster cluster = new ScriptedCluster(_ -> {});

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 0.3, 0.5, 0.7, 0.9})
    void orderingContinuesWithTheirNewestUnitsOnceTheMarksAreRemoved(double sizeFraction) throws IOException {
        cluster.waitForHeight(20);
        long round = cluster.pauseRounds();
        cluster.dropDeliveries(_ -> true);
        cluster.resumeRounds();
        cluster.waitUntilAll("a unit that no peer has", status -> status.lastSignedRound() > round);
        cluster.runFor(100);
        IntStream.range(0, 4).forEach(cluster::stopValidator);
        cluster.dropDeliveries(_ -> false);
        for (int index : DAMAGED_INDEXES) {
            cluster.getValidator(index).getDisk().flipSegmentByte(sizeFraction);
        }
        IntStream.range(0, 4).forEach(cluster::startValidator);
        cluster.runFor(100);

        for (int index : DAMAGED_INDEXES) {
            assertThat(cluster.getStatus(index).phase()).isEqualTo(CoreStatus.Phase.RECOVERING);
            cluster.stopValidator(index);
            cluster.getValidator(index).getDisk().removeMark();
            cluster.startValidator(index);
        }

        cluster.waitForHeight(round + 20);
        assertThat(cluster.getEventCount("mutings")).isZero();
    }
}
