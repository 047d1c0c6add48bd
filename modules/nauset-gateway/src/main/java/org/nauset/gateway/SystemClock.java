package org.nauset.gateway;

import java.util.concurrent.TimeUnit;
import org.nauset.gateway.internal.port.GatewayClock;

/** The clocks of the process. */
final class SystemClock implements GatewayClock {
    private final long startNanos = System.nanoTime();

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long getMonotonicMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
    }
}
