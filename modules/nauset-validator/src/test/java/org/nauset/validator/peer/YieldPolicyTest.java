package org.nauset.validator.peer;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class YieldPolicyTest {
    private static final long FAILOVER_TARGET_MILLIS = 15_000;
    private static final long MAX_CLAIM_WAIT_MILLIS = 8000;

    /** Its peers cannot dial it, and the first site has replaced each connection; see journal/bugs/k54-yielding-standby.md. */
    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void yieldingStandbyRedialsInTimeAfterTheFirstSiteFails() {
        long delayMillis = 0;
        for (int connectionIndex = 0; connectionIndex < 5; connectionIndex++) {
            delayMillis = YieldPolicy.GRADUALLY.computeDelayMillis(delayMillis, /* wasConnectionStable= */ false);
        }

        assertThat(delayMillis + MAX_CLAIM_WAIT_MILLIS).isLessThanOrEqualTo(FAILOVER_TARGET_MILLIS);
    }
}
