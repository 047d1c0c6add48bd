package org.nauset.s3;

import java.io.IOException;
import java.time.Duration;

/**
 * Measures how long each request would have taken alone on its link: n parallel requests are each charged 1 / n of the elapsed time. So
 * parallel requests do not exhaust one another's timeouts. Thread-safe.
 */
final class SharedLinkTimer {
    /** Counts among the parallel requests until it is closed. */
    final class Request implements AutoCloseable {
        private final long startNanos = updateChargedNanos(1);

        private Request() {}

        void checkTimeout() throws IOException {
            if (updateChargedNanos(0) - startNanos >= timeout.toNanos()) {
                throw new IOException("the response has not arrived within timeoutMillis=" + timeout.toMillis());
            }
        }

        @Override
        public void close() {
            updateChargedNanos(-1);
        }
    }

    private final Duration timeout;
    private int requestCount;
    private long updateNanos;

    /** The charge of a request that has run since this timer was created. */
    private long chargedNanos;

    SharedLinkTimer(Duration timeout) {
        this.timeout = timeout;
    }

    Request startRequest() {
        return new Request();
    }

    private synchronized long updateChargedNanos(int requestCountChange) {
        long nowNanos = System.nanoTime();
        if (requestCount > 0) {
            chargedNanos += (nowNanos - updateNanos) / requestCount;
        }
        updateNanos = nowNanos;
        requestCount += requestCountChange;
        return chargedNanos;
    }
}
