package org.nauset.consensus.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelaySlotsTest {
    private static final int LIAR_COUNT = 20;
    private static final int HONEST_PEER = LIAR_COUNT;

    private final RelaySlots slots = new RelaySlots(0, new FailedSources(HONEST_PEER + 1, () -> 0), _ -> {});

    /** Liars are the first candidates for every unit. They forward it late, or only answer fetches. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void honestCandidateGainsAndKeepsASlotAmongLiars(boolean isFetched) {
        int trialCount = isFetched ? LIAR_COUNT / 2 + 1 : LIAR_COUNT;
        for (int unitIndex = 0; unitIndex < 10 * trialCount * RelaySlots.TRIAL_UNIT_COUNT; unitIndex++) {
            IntStream.rangeClosed(0, HONEST_PEER).forEach(slots::addCandidate);
            assertThat(listRelays()).hasSizeBetween(1, RelaySlots.SLOT_COUNT);
            listRelays().stream()
                    .filter(peer -> !isFetched || peer == HONEST_PEER)
                    .forEach(slots::recordForwarding);
            if (unitIndex >= trialCount * RelaySlots.TRIAL_UNIT_COUNT) {
                assertThat(listRelays()).contains(HONEST_PEER);
            }
            if (slots.isRelay(HONEST_PEER)) {
                slots.recordDelivery(HONEST_PEER, /* isFetched= */ false);
            } else {
                slots.recordDelivery(listRelays().getFirst(), isFetched);
            }
        }
    }

    @Test
    void onlyTheFasterRelayRemainsOnceNoUnitIsMissed() {
        slots.addCandidate(1);
        slots.addCandidate(2);

        IntStream.range(0, RelaySlots.TRIAL_UNIT_COUNT)
                .forEach(index -> slots.recordDelivery(index < 3 ? 1 : 2, /* isFetched= */ false));

        assertThat(listRelays()).containsExactly(2);
    }

    @Test
    void relayThatOnlyAnswersFetchesDelaysNoFetch() {
        slots.addCandidate(1);

        slots.recordDelivery(1, /* isFetched= */ true);

        assertThat(slots.isDelivering()).isFalse();
    }

    private List<Integer> listRelays() {
        return IntStream.rangeClosed(0, HONEST_PEER)
                .filter(slots::isRelay)
                .boxed()
                .toList();
    }
}
