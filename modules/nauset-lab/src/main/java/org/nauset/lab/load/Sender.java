package org.nauset.lab.load;

import java.util.List;
import java.util.Map;
import java.util.Objects;

/** One thread's share of the arrivals. It submits each at its scheduled time, and measures how late it was. */
final class Sender implements Runnable {
    /** A sender wakes at most once in this time, which adds half of it to the mean latency. */
    private static final long TICK_MICROS = 1000;

    private final ArrivalSource arrivals;
    private final Map<Integer, GatewayApplication> applications;
    private final LoadClock clock;
    private final long warmupMicros;
    private final long loadEndMicros;
    private final Outcomes lag = new Outcomes();
    private final Outcomes libraryLag = new Outcomes();

    Sender(
            ArrivalSource arrivals,
            Map<Integer, GatewayApplication> applications,
            LoadClock clock,
            long warmupMicros,
            long loadEndMicros) {
        this.arrivals = arrivals;
        this.applications = applications;
        this.clock = clock;
        this.warmupMicros = warmupMicros;
        this.loadEndMicros = loadEndMicros;
    }

    @Override
    public void run() {
        // When a sender that spends time only in the client library would be idle again.
        long libraryIdleMicros = 0;
        for (Arrival arrival = arrivals.readArrival();
                arrival != null && arrival.offsetMicros() < loadEndMicros;
                arrival = arrivals.readArrival()) {
            long scheduledMicros = arrival.offsetMicros();
            clock.sleepUntil(Math.ceilDiv(scheduledMicros, TICK_MICROS) * TICK_MICROS);
            if (scheduledMicros >= warmupMicros) {
                lag.recordOffer();
                lag.recordLatency(clock.getMicros() - scheduledMicros);
                libraryLag.recordOffer();
                libraryLag.recordLatency(libraryIdleMicros - scheduledMicros);
            }
            libraryIdleMicros = Math.max(libraryIdleMicros, scheduledMicros)
                    + Objects.requireNonNull(applications.get(arrival.gatewayIndex()))
                            .submitArrival(arrival);
        }
    }

    /** Call it after the senders have ended. */
    static ShardMeasurements.GeneratorHealth computeHealth(List<Sender> senders, ResourceUse use) {
        Outcomes lag =
                Outcomes.sumOutcomes(senders.stream().map(sender -> sender.lag).toList());
        Outcomes libraryLag = Outcomes.sumOutcomes(
                senders.stream().map(sender -> sender.libraryLag).toList());
        return new ShardMeasurements.GeneratorHealth(
                computeMillis(lag, 99),
                computeMillis(lag, 100),
                computeMillis(libraryLag, 99),
                computeMillis(libraryLag, 100),
                use.toCores(use.cpuMillis()),
                use.toCores(use.hostCpuMillis()),
                Runtime.getRuntime().availableProcessors(),
                use.gcMillis());
    }

    private static long computeMillis(Outcomes outcomes, int percent) {
        return Objects.requireNonNullElse(outcomes.computePercentileMillis(percent), 0L);
    }
}
