package org.nauset.simulator.fault;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.nauset.simulator.cluster.FetchLies;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;
import org.nauset.simulator.network.SimulatedNetwork;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;

/** Chooses the lying validators of a run and what they do. */
final class LyingFaults {
    /** A flood of signatures costs only CPU time, which seeded runs do not model. Silence would hide every other lie. */
    private static final List<FaultAction> ACTIONS = Arrays.stream(FaultAction.values())
            .filter(action -> action.isLying() && !action.floodsSignatures() && action != FaultAction.SILENCE)
            .toList();

    /** In some runs the liars flood, and combine only these. */
    private static final List<FaultAction> PAYLOAD_ACTIONS = List.of(
            FaultAction.WITHHOLD,
            FaultAction.SILENT_RELAY,
            FaultAction.FORK,
            FaultAction.FORK_PER_PEER,
            FaultAction.FALSE_ACKNOWLEDGEMENTS,
            FaultAction.SELECTIVE_ACKNOWLEDGEMENTS,
            FaultAction.LATE_ACKNOWLEDGEMENTS,
            FaultAction.WITHHOLD_PAYLOADS,
            FaultAction.SPLIT_CONFIRMATIONS,
            FaultAction.CONFIRM_TO_CREATOR,
            FaultAction.EQUIVOCATE_PAYLOADS,
            FaultAction.FLOOD_PAYLOADS,
            FaultAction.REUSE_PAYLOADS,
            FaultAction.FALSE_PAYLOAD_HINTS,
            FaultAction.SKIP_STAGING,
            FaultAction.DEMAND_STAGING,
            FaultAction.FALSE_REPORTS,
            FaultAction.SHORT_DEMANDS);

    /** Below it, a core links every admitted unit. */
    private static final int MIN_WINDOW_GC_DEPTH = 16;

    private static final long MAX_EXTRA_DELAY_MICROS = 200_000;

    private LyingFaults() {}

    /**
     * f validators aim at fetching. One honest validator, whose link is slow, is cut off while they withhold their shares, and
     * the cluster needs it once they stop. They skip rounds in short pauses before.
     */
    static void assignFetchLies(SimulatedCluster cluster, long periodMicros) {
        SimulationContext context = cluster.getContext();
        SeededRandom random = context.random();
        int validatorCount = cluster.getGenesis().getValidatorCount();
        List<Integer> indexes = random.drawSample(
                IntStream.range(0, validatorCount).boxed().toList(),
                cluster.getGenesis().getFaultBound() + 1);
        int laggingIndex = indexes.getFirst();
        List<Integer> liars = indexes.subList(1, indexes.size());
        long shareEndMicros = random.nextLong(periodMicros / 4, 3 * periodMicros / 4);
        long unitEndMicros = random.nextLong(shareEndMicros, periodMicros);
        context.coverage().incrementCount("lies_about_fetching");
        context.traceEvent(() -> "fetch lies of validators=" + liars + " against validator=" + laggingIndex);
        cluster.assignLies(List.of(Fault.createLie(0, Fault.NO_END_SECONDS, FaultAction.CENSOR, liars, 2)));
        cluster.setFetchLies(new FetchLies(shareEndMicros, unitEndMicros));

        SimulatedNetwork network = cluster.getNetwork();
        for (int liar : liars) {
            long pauseMicros = random.nextLong(shareEndMicros / 2);
            SimulatedValidator validator = cluster.getValidators().get(liar);
            context.scheduler().scheduleAt(pauseMicros, () -> validator.changePauseCount(1));
            context.scheduler().scheduleAt(pauseMicros + shareEndMicros / 4, () -> validator.changePauseCount(-1));
        }
        for (int peer = 0; peer < validatorCount; peer++) {
            int sender = peer;
            long delayMicros = random.nextBoolean() ? random.nextLong(MAX_EXTRA_DELAY_MICROS) : 0;
            network.setExtraDelayMicros(sender, laggingIndex, delayMicros);
            context.scheduler().scheduleAt(shareEndMicros, () -> network.changeCutCount(sender, laggingIndex, 1));
            context.scheduler().scheduleAt(periodMicros, () -> {
                network.setExtraDelayMicros(sender, laggingIndex, 0);
                network.changeCutCount(sender, laggingIndex, -1);
            });
        }
    }

    /** Up to f validators lie. Each lie starts within the period, and half of them never end. */
    static void assignLies(SimulatedCluster cluster, long periodMicros) {
        SeededRandom random = cluster.getContext().random();
        int faultBound = cluster.getGenesis().getFaultBound();
        List<Integer> liars = random.drawSample(
                IntStream.range(0, cluster.getGenesis().getValidatorCount())
                        .boxed()
                        .toList(),
                random.drawOneOf(faultBound, faultBound, random.nextInt(faultBound) + 1));
        double periodSeconds = (double) periodMicros / EventScheduler.MICROS_PER_SECOND;
        List<Fault> faults = new ArrayList<>();
        if (cluster.getGenesis().parameters().gcDepth() >= MIN_WINDOW_GC_DEPTH && random.drawBoolean(0.2)) {
            // The invariants bounded_log and confirmed_parents apply only to a liar that has no confirmed payload.
            for (FaultAction action : List.of(FaultAction.SKIP_STAGING, FaultAction.FLOOD_FULL_UNITS)) {
                faults.add(Fault.createLie(0, periodSeconds, action, liars, 2));
            }
        }
        for (FaultAction action : drawActions(random)) {
            double atSeconds = random.drawBoolean(0.3) ? 0 : random.nextDouble(periodSeconds);
            faults.add(Fault.createLie(
                    atSeconds,
                    random.nextBoolean() ? Fault.NO_END_SECONDS : random.nextDouble(atSeconds, periodSeconds),
                    action,
                    random.nextBoolean() ? liars : random.drawSample(liars, random.nextInt(liars.size()) + 1),
                    (int) random.drawLogUniform(2, 200)));
            cluster.getContext().coverage().incrementCount("lies_" + action.getName());
        }
        cluster.getContext().traceEvent(() -> "lies " + faults);
        cluster.assignLies(faults);
        if (random.drawBoolean(0.4)) {
            cluster.setMutationProbability(random.drawLogUniform(10, 600) / 1000.0);
        }
    }

    private static List<FaultAction> drawActions(SeededRandom random) {
        if (random.drawBoolean(0.7)) {
            return random.drawSample(ACTIONS, random.drawOneOf(1, 1, 2, 3, ACTIONS.size()));
        }
        List<FaultAction> actions = new ArrayList<>(random.drawSample(PAYLOAD_ACTIONS, random.drawOneOf(1, 2, 3, 5)));
        actions.add(FaultAction.FLOOD_FULL_UNITS);
        return actions;
    }
}
