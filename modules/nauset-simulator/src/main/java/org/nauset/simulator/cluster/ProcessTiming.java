package org.nauset.simulator.cluster;

import java.util.function.BiFunction;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.host.Host;
import org.nauset.simulator.host.RandomDelayHost;

/** The delays within one validator. The numbers are the upper bounds of the store's random delays. */
public record ProcessTiming(
        BiFunction<Host.Scheduler, SeededRandom, Host> hostFactory,
        long taskMicros,
        long writeMicros,
        long syncMicros) {
    public static final ProcessTiming INSTANT = new ProcessTiming(0, 0, 0, 0);

    /**
     * Takes the upper bounds of random delays.
     *
     * @param stepMicros from an input to the next step of the core, during which more inputs are batched
     * @param taskMicros of a task beside the consensus thread
     */
    public ProcessTiming(long stepMicros, long taskMicros, long writeMicros, long syncMicros) {
        this(
                (scheduler, random) -> new RandomDelayHost(scheduler, random, stepMicros, taskMicros),
                taskMicros,
                writeMicros,
                syncMicros);
    }

    public static ProcessTiming drawTiming(SeededRandom random) {
        return new ProcessTiming(
                random.drawLogUniform(100, 8_000),
                random.drawLogUniform(100, 30_000),
                random.drawLogUniform(100, 5_000),
                random.drawLogUniform(500, 40_000));
    }
}
