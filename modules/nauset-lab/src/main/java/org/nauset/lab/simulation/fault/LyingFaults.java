package org.nauset.lab.simulation.fault;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.nauset.lab.scenario.Fault;
import org.nauset.lab.scenario.FaultAction;
import org.nauset.lab.simulation.cluster.SimulatedCluster;
import org.nauset.lab.simulation.engine.EventScheduler;
import org.nauset.lab.simulation.engine.SeededRandom;

/** Chooses the lying validators of a run and what they do. */
final class LyingFaults {
    private static final List<FaultAction> ACTIONS =
            Arrays.stream(FaultAction.values()).filter(FaultAction::isLying).toList();

    private LyingFaults() {}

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
        for (FaultAction action : random.drawSample(ACTIONS, random.drawOneOf(1, 1, 2, 3, ACTIONS.size()))) {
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
}
