package org.nauset.validator.api;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.nauset.protocol.encoding.Digest;

/** Grants each gateway key to one claim at a time. Advisory: a submission needs no claim. Thread-safe. */
final class GatewayClaims {
    private static final Duration GRANT_LIFETIME = Duration.ofSeconds(10);

    private record Grant(long claimId, BooleanSupplier isConnectionOpen) {}

    /** At most one per enrolled gateway. */
    private final Map<Digest, Grant> grants;

    GatewayClaims(Ticker ticker) {
        grants = CacheBuilder.newBuilder()
                .ticker(ticker)
                .expireAfterWrite(GRANT_LIFETIME)
                .<Digest, Grant>build()
                .asMap();
    }

    /** Grants or renews the claim, unless another one is unexpired and its connection is open. */
    synchronized boolean tryGrant(Digest gatewayId, long claimId, BooleanSupplier isConnectionOpen) {
        Grant grant = grants.get(gatewayId);
        if (grant != null
                && grant.claimId() != claimId
                && grant.isConnectionOpen().getAsBoolean()) {
            return false;
        }
        grants.put(gatewayId, new Grant(claimId, isConnectionOpen));
        return true;
    }
}
