package org.nauset.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.nauset.simulator.scenario.ScenarioFile;

class DrainDetectorTest {
    private final DrainDetector detector = new DrainDetector(ScenarioFile.parse("""
            {"validator_count": 4, "gateway_count": 1, "load": {"rate": 1, "duration_seconds": 10}}
            """, Path.of("")), 5);

    @Test
    void waitsForAConnectedGatewayWhileTheOrderDoesNotGrow() {
        detector.recordSample(10, 100, 1);
        assertThat(detector.getState(11)).isEqualTo(DrainDetector.State.ORDER_GROWING);
        detector.recordSample(30, 100, 1);
        assertThat(detector.getState(31)).isEqualTo(DrainDetector.State.ORDER_STABLE);
        detector.recordSample(31, 101, 0);
        assertThat(detector.getState(35)).isEqualTo(DrainDetector.State.ORDER_STABLE);
        assertThat(detector.getState(36)).isEqualTo(DrainDetector.State.DRAINED);
    }

    @Test
    void endsDespiteAClientThatNeverDisconnects() {
        detector.recordSample(95, 100, 1);
        detector.recordCatchUp(95);
        assertThat(detector.getState(95)).isEqualTo(DrainDetector.State.DRAINED);
    }
}
