package org.nauset.simulator.engine;

import java.util.PriorityQueue;

/** Runs actions in order of simulated time; ties run in the order in which they were scheduled. */
public final class EventScheduler {
    public static final long MICROS_PER_MILLI = 1_000;
    public static final long MICROS_PER_SECOND = 1_000_000;

    private record Event(long timeMicros, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeMicros != other.timeMicros
                    ? Long.compare(timeMicros, other.timeMicros)
                    : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowMicros;
    private long scheduledCount;
    private long fingerprint;

    public long getNowMicros() {
        return nowMicros;
    }

    public long getScheduledCount() {
        return scheduledCount;
    }

    /** A hash of every executed event and every recorded value. Two runs of one seed have the same fingerprint. */
    public long getFingerprint() {
        return fingerprint;
    }

    public void updateFingerprint(long value) {
        fingerprint = Long.rotateLeft(fingerprint ^ value, 27) * 0x9E3779B97F4A7C15L;
    }

    public void scheduleAfter(long delayMicros, Runnable action) {
        scheduleAt(nowMicros + delayMicros, action);
    }

    /** A time in the past means now. */
    public void scheduleAt(long timeMicros, Runnable action) {
        events.add(new Event(Math.max(timeMicros, nowMicros), scheduledCount++, action));
    }

    /** Runs every event that is due within durationMicros, and advances the time by that much. */
    public void runFor(long durationMicros) {
        long endMicros = nowMicros + durationMicros;
        while (!events.isEmpty() && events.element().timeMicros() <= endMicros) {
            Event event = events.remove();
            nowMicros = event.timeMicros();
            updateFingerprint(nowMicros + (event.sequence() << 32));
            event.action().run();
        }
        nowMicros = endMicros;
    }
}
