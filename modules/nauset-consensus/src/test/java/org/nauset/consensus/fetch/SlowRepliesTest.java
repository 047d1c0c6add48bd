package org.nauset.consensus.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowRepliesTest {
    private static final int FAULT_BOUND = 5;

    private final SlowReplies replies = new SlowReplies(FAULT_BOUND);

    @Test
    void liarsAloneCannotShowASlowLink() {
        IntStream.range(0, 100).forEach(index -> replies.recordReply(index % FAULT_BOUND, /* isSlow= */ true, 0));

        assertThat(replies.isLinkSlow(0)).isFalse();
    }

    @Test
    void oneMoreSourceShowsItUntilATimeoutOrAFastReply() {
        IntStream.rangeClosed(0, FAULT_BOUND).forEach(peer -> replies.recordReply(peer, /* isSlow= */ true, 0));
        assertThat(replies.isLinkSlow(9_999)).isTrue();
        assertThat(replies.isLinkSlow(10_000)).isFalse();

        replies.recordReply(0, /* isSlow= */ false, 1);

        assertThat(replies.isLinkSlow(1)).isFalse();
    }
}
