package org.nauset.client.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.envelope.Attributes;

class RequestSorterTest {
    private final RequestSorter sorter = new RequestSorter(0);

    @Test
    void cancellationWaitsForNoLowerNumber() {
        List<Request> tags = List.of(createRequest(0, true), createRequest(2, true));
        assertThat(sorter.sortRequests(tags, 0)).isEqualTo(tags);

        Request first = createRequest(1, false);
        Request second = createRequest(3, false);
        Request cancellation = new Request(second.instruction(), true);
        assertThat(sorter.sortRequests(List.of(second, cancellation), 0)).isEmpty();
        assertThat(sorter.sortRequests(List.of(first), 0)).containsExactly(first, second, cancellation);
        assertThat(sorter.getDeadlineMillis()).isEqualTo(Long.MAX_VALUE);
    }

    private static Request createRequest(long sequence, boolean isCancellation) {
        return new Request(new PendingInstruction(sequence, null, Attributes.NONE, true, false), isCancellation);
    }
}
