package org.nauset.validator.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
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

    @Test
    void reportsTheOrdinalsThatAnotherClaimHasSeen() {
        assertThat(claims.tryGrant(Digest.ZERO, 1, 5, () -> false)).hasValue(0);
        nowSeconds = 3600;
        assertThat(claims.tryGrant(Digest.ZERO, 1, 6, () -> false)).hasValue(0);
        assertThat(claims.tryGrant(Digest.ZERO, 2, 7, () -> false)).hasValue(6);
        assertThat(claims.tryGrant(Digest.ZERO, 2, 8, () -> false)).hasValue(6);
        assertThat(claims.tryGrant(Digest.ZERO, 1, 9, () -> false)).hasValue(8);
    }

    /** Claims are only in memory, so both processes would report the entry at ordinal 5 as their own. */
    @Test
    @ExpectedToFail
    void reportsTheOrdinalsThatAnotherClaimHasSeenBeforeARestart() {
        claims.tryGrant(Digest.ZERO, 1, 5, () -> false);
        claims.tryGrant(Digest.ZERO, 2, 6, () -> false);

        GatewayClaims restarted = new GatewayClaims(Ticker.systemTicker());

        assertThat(restarted.tryGrant(Digest.ZERO, 1, 6, () -> false)).hasValue(6);
    }

    private boolean tryGrant(long claimId, long timeSeconds) {
        nowSeconds = timeSeconds;
        return claims.tryGrant(Digest.ZERO, claimId, 0, () -> isOpen).isPresent();
    }
}
