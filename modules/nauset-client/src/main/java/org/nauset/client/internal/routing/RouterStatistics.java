package org.nauset.client.internal.routing;

import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;

/** The router's part of a gateway's statistics, as an immutable value for other threads. */
public record RouterStatistics(
        long resentEnvelopeCount,
        long failoverCount,
        int primaryValidatorIndex,
        int linkCount,
        long latencyMillis,
        boolean isAwaitingCredit,
        @Nullable ClientException keyError,
        @Nullable ClientException lastError) {}
