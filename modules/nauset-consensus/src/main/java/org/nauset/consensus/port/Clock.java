package org.nauset.consensus.port;

/** The only source of time in the core. */
public interface Clock {
    /** Paces units and repeats messages. The origin is arbitrary. */
    long getMonotonicMillis();

    /** Unix time, used only for unit timestamps. */
    long getWallMillis();

    /** Like the monotonic time, but it also advances while the host is suspended. The origin is arbitrary. */
    default long getUptimeMillis() {
        return getMonotonicMillis();
    }
}
