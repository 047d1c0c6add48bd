package org.nauset.simulator.scenario;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;

/** Fault time by the wall clock, for a run whose time origin may become known after its processes start. Thread-safe. */
public final class FaultClock {
    private static final long UNKNOWN_ORIGIN = Long.MIN_VALUE;

    private final Scenario scenario;
    private volatile long originUnixMillis = UNKNOWN_ORIGIN;

    public FaultClock(Scenario scenario) {
        this.scenario = scenario;
    }

    /** Sets the start of warm-up. */
    public void setOrigin(long unixMillis) {
        originUnixMillis = unixMillis;
    }

    /** Sets the origin from a line of Unix milliseconds, and returns at the end of {@code input}. */
    public void readOriginUntilEnd(InputStream input) {
        new BufferedReader(new InputStreamReader(input, StandardCharsets.UTF_8))
                .lines()
                .forEach(line -> setOrigin(Long.parseLong(line.strip())));
    }

    /** Writes the line that {@link #readOriginUntilEnd} reads. */
    public void writeOrigin(OutputStream output) throws IOException {
        output.write((originUnixMillis + "\n").getBytes(StandardCharsets.UTF_8));
        output.flush();
    }

    public boolean hasOrigin() {
        return originUnixMillis != UNKNOWN_ORIGIN;
    }

    /** Returns the seconds since the end of warm-up, or negative infinity while the origin is unknown. */
    public double getFaultTimeSeconds() {
        return toFaultTimeSeconds(System.currentTimeMillis());
    }

    public double toFaultTimeSeconds(long unixMillis) {
        long origin = originUnixMillis;
        return origin == UNKNOWN_ORIGIN ? Double.NEGATIVE_INFINITY : scenario.toFaultTimeSeconds(origin, unixMillis);
    }
}
