package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.simulator.cluster.ProcessTiming;
import org.nauset.simulator.engine.EventScheduler;

/** No validator lies, all envelopes arrive at 4 of 16, and each validator checks 45,000 signatures per second. */
class SkewedLoadTest {
    private static final int VALIDATOR_COUNT = 16;
    private static final int BUSY_COUNT = 4;
    private static final int SIGNATURE_MICROS = 22;
    private static final int STEP_MILLIS = 10;
    private static final int ENVELOPES_PER_STEP = 240;
    private static final int STEP_COUNT = 400;

    @Test
    void loadOnAtMostFValidatorsIsNotPacedLikeAFlood() {
        ProtocolParameters defaults = ProtocolParameters.createDefaults(VALIDATOR_COUNT);
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.validatorCount = VALIDATOR_COUNT;
            script.maxUnitBytes = defaults.maxUnitBytes();
            script.maxUnitEnvelopes = defaults.maxUnitEnvelopes();
            script.maxUnitInstructions = defaults.maxUnitInstructions();
            script.delayModel = (_, _) -> 100_000;
            script.timing =
                    new ProcessTiming((scheduler, _) -> new SlowVerificationHost(scheduler, SIGNATURE_MICROS), 0, 0, 0);
        });
        Histogram latencyMillis = new Histogram(3);

        for (long sequence = 0; sequence < STEP_COUNT * ENVELOPES_PER_STEP; sequence++) {
            cluster.getValidator((int) (sequence % BUSY_COUNT))
                    .submitEnvelopes(
                            List.of(cluster.signInstructions(sequence, "p")),
                            micros -> latencyMillis.recordValue(micros / EventScheduler.MICROS_PER_MILLI));
            if ((sequence + 1) % ENVELOPES_PER_STEP == 0) {
                cluster.runFor(STEP_MILLIS);
            }
        }

        // Only the envelopes of the last second may be open.
        assertThat(latencyMillis.getTotalCount()).isGreaterThan((STEP_COUNT - 1000 / STEP_MILLIS) * ENVELOPES_PER_STEP);
        assertThat(latencyMillis.getValueAtPercentile(99)).isLessThanOrEqualTo(1500);
    }
}
