package org.nauset.simulator;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SimulationContext;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.simulator.scenario.Network;
import org.nauset.simulator.scenario.Scenario;
import org.nauset.simulator.scenario.ScenarioFile;
import picocli.CommandLine.Option;

/** The faults of a {@link TimedRun}. */
final class TimedFaults {
    private static final long MEAN_PAUSE_INTERVAL_MICROS = 2 * EventScheduler.MICROS_PER_SECOND;
    private static final int CONFLICTING_UNIT_COUNT = 1_000;

    @Option(names = "--fault-at-seconds", description = "When the faults begin, from the start of the warm-up.")
    private double faultSeconds;

    @Option(names = "--crashed", description = "How many validators are killed.")
    private int crashedCount;

    @Option(names = "--frozen", description = "How many validators are frozen with open connections.")
    private int frozenCount;

    @Option(names = "--frozen-seconds", description = "When they resume, from the start of the faults. Default: never.")
    private @Nullable Double frozenSeconds;

    @Option(
            names = "--lie",
            split = ",",
            description = "Lying actions, such as SPLIT_VOTES, of f validators minus the crashed and frozen ones.")
    private List<FaultAction> lyingActions = new ArrayList<>();

    @Option(names = "--one-lie-each", description = "The liars take the actions in turn, instead of all at once.")
    private boolean assignsOneLieEach;

    @Option(names = "--recipient-count", description = "The recipient_count of each --lie.")
    private int recipientCount;

    @Option(names = "--shares-recipients", description = "Sets shares_recipients for each --lie.")
    private boolean sharesRecipients;

    @Option(names = "--unit-bytes", description = "The unit_bytes of each --lie. Default: the unit limit.")
    private int unitBytes;

    @Option(
            names = "--lies-from",
            paramLabel = "FILE",
            description =
                    "A scenario whose lying actions and liars replace --lie. The first begins at --fault-at-seconds.")
    private @Nullable Path scenarioFile;

    @Option(names = "--best-connected", description = "The faulty validators are the best-connected, not random ones.")
    private boolean selectsBestConnected;

    @Option(names = "--pause-ms", description = "Each validator pauses for up to this long every 2 s on average.")
    private int pauseMillis;

    long getStartMicros() {
        return convertToMicros(faultSeconds);
    }

    /** Returns the validators that crash, freeze or lie. Call before the validators start. */
    List<SimulatedValidator> scheduleFaults(SimulatedCluster cluster, Network network) {
        int faultBound = cluster.getGenesis().getFaultBound();
        MalformedException.checkRange("--crashed", crashedCount, 0, faultBound);
        MalformedException.checkRange(
                "--frozen", frozenCount, 0, cluster.getValidators().size() - 1L - crashedCount);
        int stoppedCount = crashedCount + frozenCount;
        List<SimulatedValidator> faulty = selectValidators(cluster, network, Math.max(faultBound, stoppedCount));
        List<SimulatedValidator> frozen = faulty.subList(crashedCount, stoppedCount);
        EventScheduler scheduler = cluster.getContext().scheduler();
        scheduler.scheduleAt(getStartMicros(), () -> {
            faulty.subList(0, crashedCount).forEach(SimulatedValidator::stopValidatorPermanently);
            frozen.forEach(validator -> validator.changePauseCount(1));
        });
        if (frozenSeconds != null) {
            scheduler.scheduleAt(
                    getStartMicros() + convertToMicros(frozenSeconds),
                    () -> frozen.forEach(validator -> validator.changePauseCount(-1)));
        }
        if (pauseMillis > 0) {
            cluster.getValidators().forEach(validator -> schedulePause(cluster.getContext(), validator));
        }
        List<Integer> liars = faulty.stream()
                .skip(stoppedCount)
                .map(SimulatedValidator::getIndex)
                .sorted()
                .toList();
        List<Fault> lies = scenarioFile != null
                ? readLies(scenarioFile, cluster.getValidators().size())
                : IntStream.range(0, lyingActions.size())
                        .mapToObj(actionIndex -> createLie(actionIndex, liars))
                        .toList();
        cluster.assignLies(lies);
        return cluster.listValidators(validator ->
                !validator.isHonest() || faulty.subList(0, stoppedCount).contains(validator));
    }

    private List<Fault> readLies(Path file, int validatorCount) {
        Scenario scenario = ScenarioFile.read(file);
        MalformedException.checkRange(
                "--validators", validatorCount, scenario.validatorCount(), scenario.validatorCount());
        List<Fault> lies = scenario.faults().stream()
                .filter(fault -> fault.action().isLying())
                .toList();
        double offsetSeconds =
                faultSeconds - lies.stream().mapToDouble(Fault::atSeconds).min().orElse(0);
        return lies.stream().map(lie -> lie.withOffset(offsetSeconds)).toList();
    }

    private Fault createLie(int actionIndex, List<Integer> liars) {
        List<Integer> performers = IntStream.range(0, liars.size())
                .filter(rank -> !assignsOneLieEach || rank % lyingActions.size() == actionIndex)
                .mapToObj(liars::get)
                .toList();
        return Fault.createLie(
                        faultSeconds,
                        Fault.NO_END_SECONDS,
                        lyingActions.get(actionIndex),
                        performers,
                        CONFLICTING_UNIT_COUNT)
                .withRecipients(recipientCount, sharesRecipients)
                .withUnitBytes(unitBytes);
    }

    private List<SimulatedValidator> selectValidators(SimulatedCluster cluster, Network network, int count) {
        List<SimulatedValidator> members =
                cluster.getValidators().subList(0, cluster.getGenesis().getValidatorCount());
        return selectsBestConnected
                ? members.stream()
                        .sorted(Comparator.comparingDouble(
                                validator -> sumRoundTripsMillis(network, validator.getIndex())))
                        .limit(count)
                        .toList()
                : cluster.getContext().random().drawSample(members, count);
    }

    private void schedulePause(SimulationContext context, SimulatedValidator validator) {
        context.scheduler().scheduleAfter(context.random().nextLong(2 * MEAN_PAUSE_INTERVAL_MICROS), () -> {
            validator.changePauseCount(1);
            context.scheduler()
                    .scheduleAfter(context.random().nextLong(pauseMillis * EventScheduler.MICROS_PER_MILLI), () -> {
                        validator.changePauseCount(-1);
                        schedulePause(context, validator);
                    });
        });
    }

    private static double sumRoundTripsMillis(Network network, int validatorIndex) {
        return IntStream.range(0, network.countSites())
                .mapToDouble(site -> network.getRoundTripMillis(validatorIndex % network.countSites(), site))
                .sum();
    }

    private static long convertToMicros(double seconds) {
        return (long) (seconds * EventScheduler.MICROS_PER_SECOND);
    }
}
