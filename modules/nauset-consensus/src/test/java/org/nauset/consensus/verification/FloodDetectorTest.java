package org.nauset.consensus.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.genesis.DealtCluster;

/** Sixteen validators, so f is 5 and a unit holds at most 2,048 envelopes. */
final class FloodDetectorTest {
    private static final int VALIDATOR_COUNT = 16;

    private final FloodDetector detector =
            new FloodDetector(DealtCluster.dealLocalCluster(VALIDATOR_COUNT, 0, new Random(1))
                    .genesis()
                    .createCommittee());

    @Test
    void findsAFloodInItsFirstRoundAndForgetsItWithinFive() {
        runRounds(1, creator -> creator < 5 ? 2048 : 100);
        assertThat(listFlooders()).containsExactly(0, 1, 2, 3, 4);
        assertThat(detector.getFloodEnvelopeCount()).isEqualTo(5 * 2048);

        runRounds(5, _ -> 100);
        assertThat(listFlooders()).isEmpty();
        assertThat(detector.getFloodEnvelopeCount()).isZero();
    }

    @Test
    void moreThanFBusyCreatorsAreNoFlood() {
        runRounds(10, creator -> creator < 6 ? 2048 : 0);

        assertThat(listFlooders()).isEmpty();
    }

    @Test
    void onlyCreatorWithAModerateLoadIsNoFlood() {
        runRounds(10, creator -> creator == 0 ? 512 : 0);

        assertThat(listFlooders()).isEmpty();
    }

    @Test
    void roundsOfACatchUpCountAsOneUnit() {
        IntStream.range(0, 1000).forEach(_ -> detector.recordUnit(0, 100));

        assertThat(detector.getFloodEnvelopeCount()).isEqualTo(2048);
    }

    private void runRounds(int roundCount, IntUnaryOperator envelopeCountsByCreator) {
        for (int round = 0; round < roundCount; round++) {
            detector.startRound();
            IntStream.range(0, VALIDATOR_COUNT)
                    .forEach(creator -> detector.recordUnit(creator, envelopeCountsByCreator.applyAsInt(creator)));
        }
    }

    private List<Integer> listFlooders() {
        return IntStream.range(0, VALIDATOR_COUNT)
                .filter(detector::isFlooder)
                .boxed()
                .toList();
    }
}
