package org.nauset.consensus.acknowledgement;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.nauset.consensus.context.CoreContext;

/**
 * Limits the rate at which heavy units are checked and acknowledged, and so the rate at which a flood is linked. Creators share it by
 * self-clocked fair queueing, so a smaller unit overtakes a flood. A unit that nearly every validator has received from its creator and
 * acknowledged has cost no relay and overloaded nobody, so it lets that creator's next ones pass at once. See journal/ordinary-units.md.
 */
final class HeavyUnitPacer {
    /** Under half of the standard load. A relayed byte delays a round much more than a broadcast one. */
    private static final double BYTES_PER_MILLISECOND = 6000;
    /** Under half of one core. */
    private static final double ENVELOPES_PER_MILLISECOND = 8;
    /** The unused rate of this time is kept. */
    private static final long BURST_MILLIS = 250;
    /** A confirmed unit earns this multiple of its cost, so that a busy creator's rate can grow. */
    private static final double CREDIT_FACTOR = 1.25;
    /** In multiples of the confirmed unit's cost. A creator has at most so many heavy units without a quorum. */
    private static final int MAX_CREDIT_UNIT_COUNT = 8;

    private record Entry(UnitState state, double finishTime) {}

    private final CoreContext context;
    private final Consumer<UnitState> listener;
    /** Bounded by the admitted units. */
    private final NavigableSet<Entry> entries = new TreeSet<>(Comparator.comparingDouble(Entry::finishTime)
            .thenComparing(entry -> entry.state().getReference()));

    private final double[] finishTimes;
    private final double[] creditsMillis;
    private double virtualTime;
    private double dueMillis = Double.NEGATIVE_INFINITY;

    /** @param listener receives each added unit once */
    HeavyUnitPacer(CoreContext context, Consumer<UnitState> listener) {
        this.context = context;
        this.listener = listener;
        finishTimes = new double[context.getValidatorCount()];
        creditsMillis = new double[context.getValidatorCount()];
    }

    void addUnit(UnitState state) {
        int creator = state.getReference().creator();
        finishTimes[creator] = Math.max(virtualTime, finishTimes[creator]) + computeCostMillis(state.size);
        state.isPaced = true;
        entries.add(new Entry(state, finishTimes[creator]));
        spendCredit(creator);
    }

    /** Nearly every current validator has acknowledged a copy from the unit's creator. */
    void recordConfirmation(UnitState state) {
        int creator = state.getReference().creator();
        double costMillis = computeCostMillis(state.size);
        if (creditsMillis[creator] < MAX_CREDIT_UNIT_COUNT * costMillis) {
            creditsMillis[creator] += CREDIT_FACTOR * costMillis;
        }
        spendCredit(creator);
    }

    /** Passes on the units that are due. Returns when to call it again. */
    long passDueUnits() {
        long nowMillis = context.getNowMillis();
        while (!entries.isEmpty() && nowMillis >= dueMillis) {
            Entry entry = entries.removeFirst();
            virtualTime = entry.finishTime();
            if (entry.state().isPaced) {
                chargeUnit(entry.state());
            }
        }
        return entries.isEmpty() ? Long.MAX_VALUE : (long) Math.ceil(dueMillis);
    }

    /** Passes on the waiting units that filter accepts, without a charge. */
    void exemptUnits(Predicate<UnitState> filter) {
        entries.removeIf(entry -> !entry.state().isPaced);
        entries.stream().map(Entry::state).filter(filter).toList().forEach(this::exemptUnit);
    }

    /** Passes the unit on now, if it waits. */
    void exemptUnit(UnitState state) {
        if (state.isPaced) {
            state.isPaced = false;
            listener.accept(state);
        }
    }

    /** Passes the unit on now, if it waits, and delays the others by its cost. */
    void chargeUnit(UnitState state) {
        if (state.isPaced) {
            dueMillis = Math.max(dueMillis, (double) (context.getNowMillis() - BURST_MILLIS))
                    + computeCostMillis(state.size);
            exemptUnit(state);
        }
    }

    private void spendCredit(int creator) {
        exemptUnits(state -> {
            double costMillis = computeCostMillis(state.size);
            boolean isCovered = !state.hasUnknownGateways
                    && state.getReference().creator() == creator
                    && costMillis <= creditsMillis[creator];
            if (isCovered) {
                creditsMillis[creator] -= costMillis;
                finishTimes[creator] -= costMillis;
            }
            return isCovered;
        });
    }

    private static double computeCostMillis(UnitSize size) {
        return Math.max(size.payloadBytes() / BYTES_PER_MILLISECOND, size.envelopeCount() / ENVELOPES_PER_MILLISECOND);
    }
}
