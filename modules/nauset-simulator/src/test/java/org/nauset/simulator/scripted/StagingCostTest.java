package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.nauset.consensus.message.StagingDemand;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** What one liar of four can cost the honest validators through staging alone. */
class StagingCostTest {
    private static final int LIAR_INDEX = 3;
    private static final long DELAY_MILLIS = 60;

    /** One full payload at a time carries about 270 kB/s. */
    private static final int KILOBYTES_PER_SECOND = 700;

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void demandOfOneLiarAddsAtMostOneRoundToAReceipt() {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.byzantineIndexes = List.of(LIAR_INDEX);
            script.delayModel = (_, _) -> DELAY_MILLIS * EventScheduler.MICROS_PER_MILLI;
        });
        long usualMillis = measureLatencyMillis(cluster, 0);

        cluster.getByzantinePeer(LIAR_INDEX).network.send(1, new StagingDemand(1000));
        cluster.runFor(1000);

        assertThat(measureLatencyMillis(cluster, 10)).isLessThanOrEqualTo(usualMillis + DELAY_MILLIS);
    }

    @Test
    void busyValidatorAmongIdleOnesCarriesItsLoadBesideASilentLiar() {
        assertLoadIsCarried(FaultAction.SILENCE);
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void busyValidatorAmongIdleOnesCarriesItsLoadDespiteFalseReports() {
        assertLoadIsCarried(FaultAction.FALSE_REPORTS);
    }

    private static void assertLoadIsCarried(FaultAction action) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.lies = List.of(Fault.createLie(0, Fault.NO_END_SECONDS, action, List.of(LIAR_INDEX), 2));
            script.delayModel = (_, _) -> DELAY_MILLIS * EventScheduler.MICROS_PER_MILLI;
            script.maxUnitBytes = 80 << 10;
            script.demandsStaging = true;
        });

        // Each instruction has 1 kB, and those of the last 2 s may be open.
        cluster.runByteLoad(6000, KILOBYTES_PER_SECOND, List.of(0));

        assertThat(cluster.getStatus(1).nextPosition()).isGreaterThan(4L * KILOBYTES_PER_SECOND);
    }

    private static long measureLatencyMillis(ScriptedCluster cluster, long firstSequence) {
        String[] payloads = Collections.nCopies(10, "x".repeat(1000)).toArray(String[]::new);
        long[] latencyMicros = {Long.MAX_VALUE};
        cluster.getValidator(0)
                .submitEnvelopes(
                        List.of(cluster.signInstructions(firstSequence, payloads)),
                        micros -> latencyMicros[0] = micros);
        cluster.runFor(3000);
        return latencyMicros[0] / EventScheduler.MICROS_PER_MILLI;
    }
}
