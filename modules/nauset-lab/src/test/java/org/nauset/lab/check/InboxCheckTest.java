package org.nauset.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.nauset.lab.history.InboxHistory;
import org.nauset.lab.history.ViolationLog;

class InboxCheckTest {
    private static final Map<Long, Long> SENT_HASHES = Map.of(10L, 100L, 11L, 111L);

    @Test
    void acceptsAnInboxThatIsCompleteUpToItsWatermark() {
        assertThat(countViolations(SENT_HASHES, 13_000)).isZero();
        assertThat(countViolations(Map.of(10L, 100L, 11L, 5L), 11_999)).isZero();
    }

    @Test
    void reportsAMissingAlteredOrInventedEntry() {
        assertThat(countViolations(Map.of(10L, 100L), 12_000)).isOne();
        assertThat(countViolations(Map.of(10L, 100L, 11L, 5L), 12_000)).isOne();
        assertThat(countViolations(Map.of(9L, 1L, 10L, 100L, 11L, 111L), 12_000))
                .isOne();
    }

    private static long countViolations(Map<Long, Long> readHashes, long watermarkUnixMillis) {
        ViolationLog violations = new ViolationLog();
        InboxCheck.compareHashes(
                new InboxHistory.Inbox(
                        0, 0, 0, 0, watermarkUnixMillis, readHashes, Map.of(), violations.getViolations()),
                SENT_HASHES,
                violations);
        return violations.getViolations().count();
    }
}
