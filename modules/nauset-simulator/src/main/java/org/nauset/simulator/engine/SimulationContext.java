package org.nauset.simulator.engine;

import java.util.Locale;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What all parts of one run share.
 *
 * @param traceOutput receives one line per event, or null if the run is not traced
 */
public record SimulationContext(
        EventScheduler scheduler,
        SeededRandom random,
        Coverage coverage,
        @Nullable Consumer<String> traceOutput) {

    public static SimulationContext create(long seed, @Nullable Consumer<String> traceOutput) {
        return new SimulationContext(new EventScheduler(), new SeededRandom(seed), new Coverage(), traceOutput);
    }

    public long getNowMicros() {
        return scheduler.getNowMicros();
    }

    /** description is evaluated only in a traced run, so it must have no side effect. */
    public void traceEvent(Supplier<String> description) {
        if (traceOutput != null) {
            traceOutput.accept(String.format(Locale.ROOT, "%10.3f %s", getNowMicros() / 1e3, description.get()));
        }
    }

    /** Counts and traces an event of one validator. */
    public void recordEvent(String name, int validatorIndex) {
        coverage.incrementCount(name);
        traceEvent(() -> "v" + validatorIndex + " " + name);
    }
}
