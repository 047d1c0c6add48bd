package org.nauset.validator.submission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BacklogDetectorTest {
    private final BacklogDetector detector = new BacklogDetector();

    @BeforeEach
    void addMembers() {
        detector.growTables(2);
    }

    @Test
    void reportsOnlyTheMemberWhoseEnvelopesKeepWaiting() {
        detector.recordUnit(memberIndex -> true, 0);
        detector.recordUnit(memberIndex -> memberIndex == 1, 200);

        assertThat(detector.isBacklogged(0)).isFalse();
        assertThat(detector.isBacklogged(1)).isTrue();
    }

    @Test
    void ignoresABacklogThatShortRoundsDrain() {
        for (long nowMillis = 0; nowMillis < 200; nowMillis += 50) {
            detector.recordUnit(memberIndex -> true, nowMillis);
            assertThat(detector.isBacklogged(0)).isFalse();
        }
    }

    @Test
    void startsAgainAfterAUnitThatEmptiesTheQueue() {
        detector.recordUnit(memberIndex -> true, 0);
        detector.recordUnit(memberIndex -> true, 300);
        detector.recordUnit(memberIndex -> false, 600);
        assertThat(detector.isBacklogged(0)).isFalse();

        detector.recordUnit(memberIndex -> true, 900);
        assertThat(detector.isBacklogged(0)).isFalse();
    }
}
