package org.nauset.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FenceMarkerTest {
    /** Of 100 markers with 63 random bits, two are equal with a probability below 2^-50. */
    @Test
    void drawsDistinctOffsetsWithOneCountAndEnd() {
        assertThat(Stream.generate(FenceMarker::drawOffsets).limit(100).toList())
                .doesNotHaveDuplicates()
                .allSatisfy(offsets -> assertThat(offsets)
                        .hasSize(16)
                        .doesNotHaveDuplicates()
                        .isSorted()
                        .endsWith(127));
    }
}
