package org.nauset.validator.api;

import com.google.common.base.Ticker;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;
import org.nauset.protocol.encoding.Digest;

/** Grants each gateway key to one claim at a time. Advisory: a submission needs no claim. Thread-safe. */
final class GatewayClaims {
    private static final Duration GRANT_LIFETIME = Duration.ofSeconds(10);

    private record Grant(long claimId, BooleanSupplier isConnectionOpen) {}

    /** The highest next ordinals that were reported with a grant to claimId, and to any other claim. */
    private record Report(long claimId, long nextOrdinal, long contestedEndOrdinal) {}

    /** At most one per enrolled gateway. */
    private final Map<Digest, Grant> grants;

    /** Outlives the grant. At most one per enrolled gateway. */
    private final Map<Digest, Report> lastReports = new HashMap<>();

    GatewayClaims(Ticker ticker) {
        grants = CacheBuilder.newBuilder()
                .ticker(ticker)
                .expireAfterWrite(GRANT_LIFETIME)
                .<Digest, Grant>build()
                .asMap();
    }

    /**
     * Grants or renews the claim, unless another one is unexpired and its connection is open.
     *
     * @param nextOrdinal the gateway's, as the reply reports it
     * @return if granted, the highest nextOrdinal of another claim's grants
     */
    synchronized OptionalLong tryGrant(
            Digest gatewayId, long claimId, long nextOrdinal, BooleanSupplier isConnectionOpen) {
        Grant grant = grants.get(gatewayId);
        if (grant != null
                && grant.claimId() != claimId
                && grant.isConnectionOpen().getAsBoolean()) {
            return OptionalLong.empty();
        }
        grants.put(gatewayId, new Grant(claimId, isConnectionOpen));
        Report last = lastReports.getOrDefault(gatewayId, new Report(claimId, 0, 0));
        long contestedEndOrdinal = last.claimId() == claimId ? last.contestedEndOrdinal() : last.nextOrdinal();
        lastReports.put(gatewayId, new Report(claimId, Math.max(nextOrdinal, last.nextOrdinal()), contestedEndOrdinal));
        return OptionalLong.of(contestedEndOrdinal);
    }
}
