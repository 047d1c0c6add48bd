package org.nauset.validator.submission;

import org.nauset.consensus.port.Clock;

/** A clock that advances only when a test says so. */
public final class ManualClock implements Clock {
    private long nowMillis;

    public void advanceTime(long millis) {
        nowMillis += millis;
    }

    @Override
    public long getMonotonicMillis() {
        return nowMillis;
    }

    @Override
    public long getWallMillis() {
        return nowMillis;
    }
}
