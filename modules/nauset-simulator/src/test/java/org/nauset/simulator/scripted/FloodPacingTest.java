package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.simulator.cluster.ProcessTiming;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** Ten validators whose signature checks are slow, and three of which flood. */
class FloodPacingTest {
    private static final long SIGNATURE_MICROS = 150;
    private static final int FLOODER_COUNT = 3;
    private static final List<Integer> HONEST_INDEXES = List.of(3, 4, 5, 6, 7, 8, 9);

    private static ProcessTiming createTiming(long signatureMicros) {
        return new ProcessTiming((scheduler, _) -> new SlowVerificationHost(scheduler, signatureMicros), 0, 0, 0);
    }

    /** Repeats of final instructions need no check, unlike those that the flooders sign themselves. */
    static Stream<List<FaultAction>> listFloods() {
        return Stream.of(List.of(FaultAction.FLOOD), List.of(FaultAction.FLOOD_INSTRUCTIONS, FaultAction.FLOOD));
    }

    private static ScriptedCluster startFlood(
            long seed, List<FaultAction> actions, Map<Integer, ProcessTiming> timingsByValidator) {
        ScriptedCluster cluster = new ScriptedCluster(script -> {
            script.seed = seed;
            script.validatorCount = FLOODER_COUNT + HONEST_INDEXES.size();
            script.timing = createTiming(SIGNATURE_MICROS);
            script.timingsByValidator = timingsByValidator;
            script.lies = actions.stream()
                    .map(action -> Fault.createLie(0, Fault.NO_END_SECONDS, action, List.of(0, 1, 2), 2))
                    .toList();
        });
        // The flooders repeat these envelopes.
        IntStream.range(0, 600)
                .forEach(sequence -> cluster.submitEnvelope(FLOODER_COUNT, cluster.signInstructions(sequence, "")));
        return cluster;
    }

    @ParameterizedTest
    @MethodSource("listFloods")
    void validatorThatIsTooSlowForItsChecksStillCreatesUnits(List<FaultAction> actions) {
        ScriptedCluster cluster = startFlood(1, actions, Map.of(9, createTiming(20 * SIGNATURE_MICROS)));

        cluster.runLoad(600, 500, HONEST_INDEXES);

        assertThat(cluster.getStatus(9).lastSignedRound())
                .isGreaterThan(cluster.getStatus(9).quorumRound() - 8);
    }

    @ParameterizedTest
    @MethodSource("listFloods")
    void roundsDoNotOutrunTheSignatureChecks(List<FaultAction> actions) {
        for (long seed = 1; seed <= 5; seed++) {
            assertThat(measureMaxLagRounds(startFlood(seed, actions, Map.of())))
                    .as("seed=%d", seed)
                    .isLessThanOrEqualTo(6);
        }
    }

    private static long measureMaxLagRounds(ScriptedCluster cluster) {
        long startRound = cluster.getStatus(FLOODER_COUNT).quorumRound();
        long maxLagRounds = 0;
        for (int sequence = 600; sequence < 900; sequence += 10) {
            cluster.runLoad(sequence, 10, HONEST_INDEXES);
            CoreStatus status = cluster.getStatus(FLOODER_COUNT);
            maxLagRounds = Math.max(maxLagRounds, status.quorumRound() - status.certifiedHeight());
        }
        long roundCount = cluster.getStatus(FLOODER_COUNT).quorumRound() - startRound;
        // The flooders' units are linked only after their checks, and at a limited rate, so they slow no round.
        assertThat(roundCount).isGreaterThan(40L);
        return maxLagRounds;
    }
}
