package org.nauset.client;

import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.nauset.client.internal.transport.ValidatorConnection;

/** Measures the round trip to each validator, one at a time, over a connection that lasts only for that. */
@SuppressWarnings("FutureReturnValueIgnored") // Each step handles its own failure.
final class RoundTripProbe {
    private static final long MAX_INTERVAL_NANOS = TimeUnit.MINUTES.toNanos(30);
    /**
     * A process that sends much repeats its first measurement, which its own start distorts, after this time and then at
     * doubling intervals.
     */
    private static final long INITIAL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(8);
    /** The messages that justify a repetition; they cost about as much as its handshakes. */
    private static final int BUSY_REQUEST_COUNT = 1500;
    /** A short-lived client finishes before it would use the result. */
    private static final long START_DELAY_MILLIS = 2000;

    private static final long VALIDATOR_SPACING_MILLIS = 50;
    /** The first call includes the handshake; the minimum of the others excludes scheduling delays. */
    private static final int CALL_COUNT = 4;

    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    private final ClientContext context;
    private final AtomicLong requestCount = new AtomicLong();
    private volatile long startNanos = System.nanoTime() - MAX_INTERVAL_NANOS;
    private volatile long intervalNanos = INITIAL_INTERVAL_NANOS / 2;
    private final Set<ValidatorConnection> openConnections = ConcurrentHashMap.newKeySet();
    private volatile boolean isStopped;

    RoundTripProbe(ClientContext context) {
        this.context = context;
    }

    void startIfDue(Credentials credentials, long nowNanos) {
        requestCount.incrementAndGet();
        if (isDue(nowNanos)) {
            startProbes(credentials, nowNanos);
        }
    }

    private boolean isDue(long nowNanos) {
        return nowNanos - startNanos >= (requestCount.get() >= BUSY_REQUEST_COUNT ? intervalNanos : MAX_INTERVAL_NANOS);
    }

    private synchronized void startProbes(Credentials credentials, long nowNanos) {
        if (!isDue(nowNanos)) {
            return;
        }
        startNanos = nowNanos;
        intervalNanos = Math.min(MAX_INTERVAL_NANOS, 2 * intervalNanos);
        requestCount.set(0);
        EventLoop eventLoop = context.selectEventLoop();
        long delayMillis = START_DELAY_MILLIS;
        for (int validatorIndex : context.listValidators(credentials)) {
            eventLoop.schedule(
                    () -> probeValidator(credentials, validatorIndex, eventLoop), delayMillis, TimeUnit.MILLISECONDS);
            delayMillis += VALIDATOR_SPACING_MILLIS;
        }
    }

    void stop() {
        isStopped = true;
        openConnections.forEach(ValidatorConnection::close);
    }

    private void probeValidator(Credentials credentials, int validatorIndex, EventLoop eventLoop) {
        if (!isStopped) {
            ValidatorConnection connection = context.openConnection(credentials, validatorIndex, eventLoop);
            openConnections.add(connection);
            measureCall(connection, CALL_COUNT, Long.MAX_VALUE);
        }
    }

    private void measureCall(ValidatorConnection connection, int remainingCount, long minNanos) {
        long sendNanos = System.nanoTime();
        connection.requestStatus(CALL_TIMEOUT).whenComplete((status, failure) -> {
            long roundTripNanos = Math.min(minNanos, System.nanoTime() - sendNanos);
            if (failure == null && remainingCount > 1) {
                measureCall(connection, remainingCount - 1, roundTripNanos);
                return;
            }
            if (failure == null) {
                context.getDirectory().getHealth(connection.getValidatorIndex()).recordRoundTrip(roundTripNanos);
            }
            openConnections.remove(connection);
            connection.close();
        });
    }
}
