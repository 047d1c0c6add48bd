package org.nauset.validator.api;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.validator.api.ClientDirectory.ClientState;
import org.nauset.validator.api.fairness.Account;
import org.nauset.validator.api.fairness.SharedResource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One {@link SharedResource} of each kind. An eviction closes the holder's connection, because an error status would wait
 * behind unsent responses and release nothing. Thread-safe.
 */
public final class ApiResources {
    private static final Logger LOGGER = LoggerFactory.getLogger(ApiResources.class);

    /** Per member, so that a client that reconnects in a loop neither fills the log nor hides another member's line. */
    private static final long LOG_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Map<ResourceKind, SharedResource> resources = new EnumMap<>(ResourceKind.class);

    // The monitor of this object guards these two fields.
    private final Map<ResourceKind, Long> evictionCounts = new EnumMap<>(ResourceKind.class);
    private final Map<Integer, Long> nextLogNanosByMember = new HashMap<>();

    ApiResources(ApiContext context, ApiLimits limits) {
        for (ResourceKind kind : ResourceKind.values()) {
            resources.put(
                    kind,
                    new SharedResource(
                            limits.computeLimits(kind, context.genesis().getValidatorCount()), account -> {
                                ClientState client = context.clients().findClient(account.keyId());
                                return client != null && client.isRevoked();
                            }));
        }
    }

    void setLimits(ApiLimits limits, int memberCount) {
        resources.forEach((kind, resource) -> resource.setLimits(limits.computeLimits(kind, memberCount)));
    }

    public long getAmount(ResourceKind kind, int memberIndex) {
        return getResource(kind).getAmount(memberIndex);
    }

    /** The connections closed since the start to free this resource. */
    public synchronized long getEvictionCount(ResourceKind kind) {
        return evictionCounts.getOrDefault(kind, 0L);
    }

    /** Never null for an amount of 0. */
    SharedResource.@Nullable Allocation tryAllocate(
            ResourceKind kind, Account account, long amount, ClientConnection connection) {
        // A call may rightly wait for output, so it is never idle.
        BooleanSupplier isIdle =
                kind == ResourceKind.HANDSHAKES || kind == ResourceKind.CONNECTIONS ? connection::isIdle : () -> false;
        return getResource(kind).tryAllocate(account, amount, isIdle, () -> {
            if (connection.tryClose()) {
                recordEviction(kind, account, connection);
            }
        });
    }

    /** Allocates one connection or call. */
    SharedResource.Allocation allocateSlot(ResourceKind kind, Account account, ClientConnection connection)
            throws RefusalException {
        SharedResource.Allocation allocation = tryAllocate(kind, account, 1, connection);
        if (allocation == null) {
            throw new RefusalException(createLimitError(kind, account));
        }
        return allocation;
    }

    private ApiError createLimitError(ResourceKind kind, Account account) {
        SharedResource.Limits limits = getResource(kind).getLimits();
        return ApiLimits.createLimitError("resource=" + kind.getLabel() + " is used up at this validator: the key is at"
                + " its limit=" + limits.maxAmountPerKey() + ", or memberIndex=" + account.memberIndex()
                + " holds the largest amount=" + getAmount(kind, account.memberIndex()) + " of capacity="
                + limits.capacity());
    }

    private SharedResource getResource(ResourceKind kind) {
        return Objects.requireNonNull(resources.get(kind));
    }

    private synchronized void recordEviction(ResourceKind kind, Account account, ClientConnection connection) {
        evictionCounts.merge(kind, 1L, Long::sum);
        long nowNanos = System.nanoTime();
        if (nowNanos - nextLogNanosByMember.getOrDefault(account.memberIndex(), nowNanos) >= 0) {
            nextLogNanosByMember.put(account.memberIndex(), nowNanos + LOG_INTERVAL_NANOS);
            LOGGER.warn(
                    "Closing the connection of {} from address={}: resource={} is at its capacity={}, and this is the"
                            + " largest holder. Logged once a minute per member.",
                    account.memberIndex() == Account.UNAUTHENTICATED
                            ? "an unauthenticated client"
                            : "memberIndex=" + account.memberIndex() + ", clientId=" + account.keyId(),
                    connection.getRemoteAddress(),
                    kind.getLabel(),
                    getResource(kind).getLimits().capacity());
        }
    }
}
