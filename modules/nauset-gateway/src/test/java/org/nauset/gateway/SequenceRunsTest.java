package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SequenceRunsTest {
    @Test
    void containsExactlyTheNumbersThatWereAddedInAnyOrder() {
        SequenceRuns runs = new SequenceRuns();
        LongStream.of(5, 3, 4, 4, 0, 9, 8, 10, 3).forEach(runs::addSequence);

        assertThat(LongStream.range(0, 13).filter(runs::containsSequence)).containsExactly(0L, 3L, 4L, 5L, 8L, 9L, 10L);
    }
}
