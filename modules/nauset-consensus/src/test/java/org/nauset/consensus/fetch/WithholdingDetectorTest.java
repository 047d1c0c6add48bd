package org.nauset.consensus.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.nauset.consensus.dag.Slot;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitReference;

class WithholdingDetectorTest {
    private static final int CREATOR = 1;

    private final WithholdingDetector detector = new WithholdingDetector(4, 0);

    @Test
    void gapRaisesSuspicionUntilEightConsecutiveUnits() {
        deliverRounds(1, 2);
        assertThat(detector.isSuspected(CREATOR)).isFalse();
        deliverRounds(4, 11);
        assertThat(detector.isSuspected(CREATOR)).isTrue();
        deliverRounds(12, 12);
        assertThat(detector.isSuspected(CREATOR)).isFalse();
    }

    @Test
    void firstUnitOfAnEpochIsNoGap() {
        WithholdingDetector laterEpoch = new WithholdingDetector(4, 70);
        laterEpoch.recordBroadcast(CREATOR, createHeader(71, List.of()));
        assertThat(laterEpoch.isWithheld(new Slot(72, CREATOR))).isFalse();
    }

    @Test
    void skippedRoundsAreNoGap() {
        deliverRounds(1, 2);
        detector.recordBroadcast(CREATOR, createHeader(30, List.of(new UnitReference(CREATOR, 2, Digest.ZERO))));
        assertThat(detector.isWithheld(new Slot(30, CREATOR))).isFalse();
    }

    @Test
    void relayCannotCauseAGap() {
        deliverRounds(1, 2);
        detector.recordBroadcast(CREATOR + 1, createHeader(5, List.of()));
        deliverRounds(3, 5);
        assertThat(detector.isSuspected(CREATOR)).isFalse();
        assertThat(detector.isSuspected(CREATOR + 1)).isFalse();
    }

    @Test
    void unitsOfASilentCreatorCountAsWithheld() {
        deliverRounds(1, 2);
        assertThat(detector.isWithheld(new Slot(10, CREATOR))).isFalse();
        assertThat(detector.isWithheld(new Slot(11, CREATOR))).isTrue();
    }

    private void deliverRounds(long firstRound, long lastRound) {
        LongStream.rangeClosed(firstRound, lastRound)
                .forEach(round -> detector.recordBroadcast(CREATOR, createHeader(round, List.of())));
    }

    private static UnitHeader createHeader(long round, List<UnitReference> weakParents) {
        return new UnitHeader(
                CREATOR,
                round,
                0,
                new BitSet(),
                Digest.ZERO,
                weakParents,
                Digest.ZERO,
                Bytes.wrap(new byte[Checkpoint.SIGNATURE_BYTES]));
    }
}
