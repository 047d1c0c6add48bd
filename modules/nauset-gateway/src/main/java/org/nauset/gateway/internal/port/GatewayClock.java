package org.nauset.gateway.internal.port;

/** The two clocks of an instance. */
public interface GatewayClock {
    /** The time since 1970. It may be wrong, and may jump. */
    long getWallMillis();

    /** Never decreases, but may stand still while the machine is suspended. */
    long getMonotonicMillis();
}
