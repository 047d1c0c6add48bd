package org.nauset.client.internal.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Validators 0 to 9 are 4 ms away, 10 to 19 are 70 ms away, and the others 200 ms. */
class ValidatorDirectoryTest {
    private static final int CHOICE_COUNT = 2000;

    private final ValidatorDirectory directory = new ValidatorDirectory(64, List.of(), 0);

    ValidatorDirectoryTest() {
        for (int index = 0; index < 64; index++) {
            directory
                    .getHealth(index)
                    .recordRoundTrip(TimeUnit.MILLISECONDS.toNanos(index < 10 ? 4 : index < 20 ? 70 : 200));
        }
    }

    @Test
    void gatewaysOfOneFailedValidatorStayAtTheirSite() {
        assertThat(chooseReplacements(1)).allMatch(index -> index < 10);
    }

    @Test
    void gatewaysOfAFailedSiteDoNotCrowdItsLastValidator() {
        List<Integer> choices = chooseReplacements(9);

        assertThat(choices).allMatch(index -> index < 20);
        assertThat(choices).filteredOn(index -> index == 9).hasSizeBetween(1, CHOICE_COUNT / 4);
    }

    private List<Integer> chooseReplacements(int failedCount) {
        IntStream.range(0, failedCount)
                .forEach(index -> directory.getHealth(index).markUnreachable(1));
        return IntStream.range(0, CHOICE_COUNT)
                .mapToObj(attempt -> directory.listValidators(0, 2).stream()
                        .filter(index -> index >= failedCount)
                        .findFirst()
                        .orElseThrow())
                .toList();
    }
}
