package org.nauset.consensus.port;

/**
 * How much latency a validator trades for CPU time under high load. Each delay grows from nothing at the threshold to its
 * full value at twice the threshold. See journal/high-load-batching.md.
 *
 * @param thresholdPerSecond instructions in the units of the q least busy validators
 * @param mergeDelayMillis how long an envelope waits for its gateway's next ones
 * @param flushDelayMillis how long checkpoint shares and attestations wait for the packets of the next unit
 * @param roundIntervalMillis the round interval, unless units would be nearly full
 * @param warmUpMillis until this time of the monotonic clock, which starts with the validator, that interval and the
 *     flush delay apply under any load. It is 0 here, because only a cold JVM needs it (journal/startup.md).
 */
public record HighLoadTuning(
        long thresholdPerSecond,
        long mergeDelayMillis,
        long flushDelayMillis,
        long roundIntervalMillis,
        long warmUpMillis) {
    public static final HighLoadTuning DEFAULTS = new HighLoadTuning(48_000, 400, 150, 125, 0);
}
