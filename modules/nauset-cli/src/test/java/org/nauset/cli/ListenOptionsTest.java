package org.nauset.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListenOptionsTest {
    @ParameterizedTest
    @CsvSource({"65536, 18432", "4096, 3072", "1024, 512"})
    void callersLeaveDescriptorsForTheService(long descriptorLimit, int expectedConnectionCount) {
        assertThat(ListenOptions.computeMaxConnectionCount(descriptorLimit, 1024))
                .isEqualTo(expectedConnectionCount);
    }
}
