package org.nauset.validator.api;

import java.time.Duration;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.validator.api.fairness.SharedResource;

/**
 * The limits on clients' use of one validator. docs/grpc-api.md states those that a client must observe.
 *
 * @param maxConnectionCount authenticated and unauthenticated connections together
 * @param minIdleTime without input, after which an authenticated connection yields to an equal one at the capacity
 * @param serviceCoreCount the CPU time for handshakes, token checks, unary calls and receipt replay
 */
public record ApiLimits(
        int maxConnectionCount,
        Duration authenticationTimeout,
        Duration minIdleTime,
        long maxBufferBytes,
        double serviceCoreCount) {
    /** Every gateway of a 9,000-gateway consortium fits on one validator, with room for stale connections. */
    public static final int DEFAULT_MAX_CONNECTION_COUNT = 20_480;

    /** A connection usually carries one gateway with two streams, but a client library may share it among many. */
    static final int MAX_CALLS_PER_CONNECTION = 256;

    /** A client may cancel all its calls four times in the window. A reset frees its slot at once, so nothing else bounds them. */
    static final int MAX_RESETS_PER_WINDOW = 4 * MAX_CALLS_PER_CONNECTION;

    static final int RESET_WINDOW_SECONDS = 5;

    static final int MAX_CALLERS_PER_CONNECTION = 128;

    /** A caller needs one; the rest cover parallel tools, and dead connections until a keepalive ping detects them. */
    static final int MAX_CONNECTIONS_PER_CALLER = 32;

    /** Two per connection. */
    static final int MAX_STREAMS_PER_CALLER = 2 * MAX_CONNECTIONS_PER_CALLER;

    /** A correct client causes none. Checking this many costs about as much as the connection's TLS handshake. */
    static final int MAX_BAD_SIGNATURES_PER_CONNECTION = 16;

    /** Covers one validator's highest intake, about 5 MB/s, at a round trip of 200 ms with half the window unused. */
    static final int FLOW_CONTROL_WINDOW_BYTES = 2 << 20;

    /** Two per authenticated connection. */
    private static final int MAX_STREAM_COUNT = 32_768;

    private static final int MAX_QUERY_COUNT = 16_384;

    /** Even with an uncached block read each, this many finish within a few seconds. */
    private static final int MAX_QUERIES_PER_CALLER = 1_024;

    /** Each buffers up to 2 MiB for a slow reader. */
    private static final int MIN_ENTRY_STREAM_COUNT = 128;

    private static final int MIN_ENTRY_STREAMS_PER_MEMBER = 2;
    /** Each buffers up to 320 KiB, besides the reply that it charges. */
    private static final int MIN_OBSERVER_STREAM_COUNT = 64;

    private static final int MIN_OBSERVER_STREAMS_PER_MEMBER = 4;

    /** An observer needs one; the rest cover dead connections. */
    private static final int MAX_OBSERVER_STREAMS_PER_CALLER = 8;

    private static final long MAX_BUFFER_BYTES = 512 << 20;

    /** The part of the connections that authenticated ones never take, so that a new client can always identify itself. */
    private static final double HANDSHAKE_RESERVE_FRACTION = 0.2;

    public static ApiLimits createDefaults(int maxConnectionCount) {
        Runtime runtime = Runtime.getRuntime();
        return new ApiLimits(
                maxConnectionCount,
                // Long enough for the TLS handshakes of DEFAULT_MAX_CONNECTION_COUNT simultaneous connections.
                Duration.ofSeconds(30),
                Duration.ofSeconds(3),
                // The default limit on direct memory equals the maximum heap size.
                Math.min(MAX_BUFFER_BYTES, runtime.maxMemory() / 4),
                Math.max(0.5, runtime.availableProcessors() / 8.0));
    }

    /** How long a started handshake keeps its slot. A process that opens 1,500 gateways at once needs seconds for each. */
    Duration computeHandshakeGracePeriod() {
        return authenticationTimeout.dividedBy(3);
    }

    static ApiError createLimitError(String message) {
        return ApiErrors.createError(ErrorCode.OVERLOADED, message, 1_000);
    }

    SharedResource.Limits computeLimits(ResourceKind kind, int memberCount) {
        int reservedCount = (int) Math.ceil(HANDSHAKE_RESERVE_FRACTION * maxConnectionCount);
        return switch (kind) {
            case HANDSHAKES -> new SharedResource.Limits(reservedCount, Long.MAX_VALUE);
            case CONNECTIONS ->
                new SharedResource.Limits(maxConnectionCount - reservedCount, MAX_CONNECTIONS_PER_CALLER);
            case STREAMS -> new SharedResource.Limits(MAX_STREAM_COUNT, MAX_STREAMS_PER_CALLER);
            case ENTRY_STREAMS ->
                new SharedResource.Limits(
                        Math.max(MIN_ENTRY_STREAM_COUNT, MIN_ENTRY_STREAMS_PER_MEMBER * memberCount),
                        MAX_STREAMS_PER_CALLER);
            case OBSERVER_STREAMS ->
                new SharedResource.Limits(
                        Math.max(MIN_OBSERVER_STREAM_COUNT, MIN_OBSERVER_STREAMS_PER_MEMBER * memberCount),
                        MAX_OBSERVER_STREAMS_PER_CALLER);
            case QUERIES -> new SharedResource.Limits(MAX_QUERY_COUNT, MAX_QUERIES_PER_CALLER);
            case BUFFERED_BYTES -> new SharedResource.Limits(maxBufferBytes, Long.MAX_VALUE);
        };
    }
}
