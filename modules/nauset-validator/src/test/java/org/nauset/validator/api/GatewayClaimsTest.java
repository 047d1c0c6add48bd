package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.encoding.Digest;

class GatewayClaimsTest {
    private long nowSeconds;
    private boolean isOpen = true;
    private final GatewayClaims claims = new GatewayClaims(new Ticker() {
        @Override
        public long read() {
            return TimeUnit.SECONDS.toNanos(nowSeconds);
        }
    });

    @Test
    void grantsOneClaimUntilItExpiresOrItsConnectionCloses() {
        assertThat(tryGrant(1, 0)).isTrue();
        assertThat(tryGrant(2, 8)).isFalse();
        assertThat(tryGrant(1, 9)).isTrue();
        assertThat(tryGrant(2, 18)).isFalse();
        assertThat(tryGrant(2, 19)).isTrue();
        assertThat(tryGrant(1, 20)).isFalse();
        isOpen = false;
        assertThat(tryGrant(1, 20)).isTrue();
    }

    private boolean tryGrant(long claimId, long timeSeconds) {
        nowSeconds = timeSeconds;
        return claims.tryGrant(Digest.ZERO, claimId, () -> isOpen);
    }
}
