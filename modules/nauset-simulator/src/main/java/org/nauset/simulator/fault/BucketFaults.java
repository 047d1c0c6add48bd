package org.nauset.simulator.fault;

import java.util.List;
import java.util.Locale;
import org.nauset.simulator.cluster.SimulatedBucket;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;

/** Faults of the object stores, which any number of validators may have at once. They add to the faults that the seed has enabled. */
public final class BucketFaults {
    private final SimulationContext context;
    private final SeededRandom random;
    private final FaultPeriod period;
    private final HistoryFaults historyFaults;
    private final long meanGapMicros;

    private BucketFaults(SimulatedCluster cluster, long durationMicros) {
        context = cluster.getContext();
        random = context.random();
        period = new FaultPeriod(cluster, durationMicros);
        historyFaults = new HistoryFaults(cluster, period);
        meanGapMicros = durationMicros / random.drawLogUniform(2, 12);
    }

    /** Call at time 0. */
    public static void scheduleFaults(SimulatedCluster cluster, long durationMicros) {
        new BucketFaults(cluster, durationMicros).scheduleNextFault();
    }

    private void scheduleNextFault() {
        period.scheduleFault((long) (random.nextExponential() * meanGapMicros), () -> {
            if (random.drawBoolean(0.15)) {
                historyFaults.injectArchiveWipes();
            } else {
                period.drawValidators().forEach(this::injectFault);
            }
            scheduleNextFault();
        });
    }

    private void injectFault(SimulatedValidator validator) {
        SimulatedBucket bucket = validator.getDisk().findBucket();
        if (bucket == null) {
            return;
        }
        if (random.nextBoolean()) {
            SimulatedBucket.Outage outage = random.drawElement(List.of(SimulatedBucket.Outage.values()));
            context.recordEvent("bucket_" + outage.name().toLowerCase(Locale.ROOT), validator.getIndex());
            bucket.setOutage(outage);
            period.scheduleRepair(() -> bucket.setOutage(null));
        } else {
            SimulatedBucket.Damage damage = random.drawElement(List.of(SimulatedBucket.Damage.values()));
            context.recordEvent("objects_" + damage.name().toLowerCase(Locale.ROOT), validator.getIndex());
            validator.getDisk().damageObjects(damage, random.drawOneOf(1, 2, 10, 10_000));
        }
    }
}
