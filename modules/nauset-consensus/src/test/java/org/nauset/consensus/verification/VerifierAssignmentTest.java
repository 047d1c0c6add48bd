package org.nauset.consensus.verification;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.unit.UnitReference;

/** 22 validators, so f = 7. All are active, and the table belongs to the last. */
class VerifierAssignmentTest {
    private static final int VALIDATOR_COUNT = 22;
    private static final int FAULT_BOUND = 7;
    private static final int HEIGHT_COUNT = 500;

    private final Random random = new Random(1);
    private final VerifierAssignment assignment = new VerifierAssignment(
            DealtCluster.dealLocalCluster(VALIDATOR_COUNT, 1, random).genesis().createCommittee(), VALIDATOR_COUNT - 1);

    @Test
    void replacesActiveValidatorsThatAttestNoAssignedUnit() {
        orderUnits(validator -> validator >= FAULT_BOUND);

        assertThat(orderUnits(validator -> validator >= FAULT_BOUND)).isLessThan(0.15);
    }

    @Test
    void excludesNobodyWhenAllAttestationsAreLate() {
        assertThat(orderUnits(_ -> false)).isEqualTo(1);

        assertThat(collectVerifiers().cardinality()).isEqualTo(VALIDATOR_COUNT);
    }

    @Test
    void assignsNoSilentValidator() {
        assertThat(assignment.selectVerifiers(createUnit(0)).stream()).containsExactly(VALIDATOR_COUNT - 1);
    }

    @Test
    void excludesAValidatorThatIsSilentForLongerThanTheOthers() {
        IntStream.range(0, VALIDATOR_COUNT).forEach(validator -> assignment.recordActivity(validator, 0));

        // After a stall of all, only f have attested again.
        IntStream.range(0, FAULT_BOUND).forEach(validator -> assignment.recordActivity(validator, 2000));
        assertThat(collectVerifiers().cardinality()).isEqualTo(VALIDATOR_COUNT);

        IntStream.range(1, VALIDATOR_COUNT).forEach(validator -> assignment.recordActivity(validator, 2300));
        assertThat(collectVerifiers().stream()).hasSize(VALIDATOR_COUNT - 1).doesNotContain(0);
    }

    @Test
    void replacesAValidatorThatShedsLoadAtOnceAndForOneSecond() {
        IntStream.range(0, VALIDATOR_COUNT).forEach(validator -> assignment.recordActivity(validator, 0));

        assignment.recordShedding(0, 0);
        assignment.recordActivity(0, 0);

        assertThat(collectVerifiers().stream()).hasSize(VALIDATOR_COUNT - 1).doesNotContain(0);
        IntStream.range(0, VALIDATOR_COUNT).forEach(validator -> assignment.recordActivity(validator, 1000));
        assertThat(collectVerifiers().cardinality()).isEqualTo(VALIDATOR_COUNT);
    }

    private BitSet collectVerifiers() {
        BitSet verifiers = new BitSet();
        IntStream.range(0, 100).forEach(index -> verifiers.or(assignment.selectVerifiers(createUnit(index))));
        return verifiers;
    }

    /** Returns the fraction of units that lack f attesters besides their creator. */
    private double orderUnits(IntPredicate isAttester) {
        IntStream.range(0, VALIDATOR_COUNT).forEach(validator -> assignment.recordActivity(validator, 0));
        int unattestedCount = 0;
        for (int index = 0; index < HEIGHT_COUNT * VALIDATOR_COUNT; index++) {
            UnitReference unit = createUnit(index);
            BitSet attesters = new BitSet();
            assignment.selectVerifiers(unit).stream().filter(isAttester).forEach(attesters::set);
            if (attesters.cardinality() < FAULT_BOUND) {
                assignment.recordUnattestedUnit(unit, attesters);
                unattestedCount++;
            }
            if (index % VALIDATOR_COUNT == 0) {
                assignment.decayMissScores();
            }
        }
        return unattestedCount / (double) (HEIGHT_COUNT * VALIDATOR_COUNT);
    }

    private UnitReference createUnit(int index) {
        return new UnitReference(
                index % VALIDATOR_COUNT, 1 + index / VALIDATOR_COUNT, new Digest(random.nextLong(), 0, 0, 0));
    }
}
