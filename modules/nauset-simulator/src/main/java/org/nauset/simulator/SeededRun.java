package org.nauset.simulator;

import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.simulator.cluster.AdversarialParents;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.cluster.ValidatorOptions;
import org.nauset.simulator.crypto.ClusterKeys;
import org.nauset.simulator.durable.DurableService;
import org.nauset.simulator.engine.Coverage;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;
import org.nauset.simulator.fault.BucketFaults;
import org.nauset.simulator.fault.ChangeSchedule;
import org.nauset.simulator.fault.FaultSchedule;
import org.nauset.simulator.inbox.SimulatedInboxReader;
import org.nauset.simulator.network.DelayModel;
import org.nauset.simulator.workload.Workload;

/** One complete run: a configuration, a workload and faults, all drawn from one seed. */
final class SeededRun {
    private static final int DURABLE_GATEWAY_COUNT = 2;

    private SeededRun() {}

    /** @param validatorCount 0 to draw it from the seed */
    record Options(
            int validatorCount, boolean hasFaults, @Nullable Consumer<String> traceOutput) {}

    /** @param failure the violated invariant, or null if the seed passed */
    record Result(
            long seed,
            long fingerprint,
            Coverage coverage,
            @Nullable Throwable failure) {}

    static Result runSeed(long seed, Options options) {
        SimulationContext context = SimulationContext.create(seed, options.traceOutput());
        Throwable failure = null;
        try {
            runCluster(seed, options, context);
        } catch (InvariantViolation | RuntimeException exception) {
            failure = exception;
        }
        context.coverage().addCount("events", context.scheduler().getScheduledCount());
        context.coverage().addCount("simulated_millis", context.getNowMicros() / EventScheduler.MICROS_PER_MILLI);
        return new Result(seed, context.scheduler().getFingerprint(), context.coverage(), failure);
    }

    private static void runCluster(long seed, Options options, SimulationContext context) {
        RunConfiguration configuration =
                RunConfiguration.drawConfiguration(seed, options.validatorCount(), context.random());
        context.traceEvent(configuration::toString);
        context.coverage()
                .incrementCount("runs_with_" + configuration.suite().name().toLowerCase(Locale.ROOT) + "_signatures");
        SimulatedCluster cluster = createCluster(configuration, context);
        if (options.hasFaults()) {
            FaultSchedule.scheduleFaults(cluster, configuration.faultPeriodMicros());
        }
        boolean hasBucketFaults = options.hasFaults() && configuration.bucketProbability() > 0;
        if (hasBucketFaults) {
            BucketFaults.scheduleFaults(cluster, configuration.faultPeriodMicros());
            BucketChecker.watchRetainedHeights(cluster);
        }
        drawStagingDemand(cluster, configuration.faultPeriodMicros());
        List<SimulatedInboxReader> inboxReaders = SimulatedInboxReader.startReaders(cluster);
        cluster.startValidators();
        ChangeSchedule.scheduleChanges(cluster, configuration.faultPeriodMicros(), configuration.changeCount());
        Workload workload = cluster.createWorkload(configuration.gatewayCount());
        List<DurableService> services = IntStream.range(
                        configuration.gatewayCount(),
                        cluster.getKeys().gatewayKeys().size())
                .mapToObj(gatewayIndex -> new DurableService(cluster, gatewayIndex))
                .toList();
        services.forEach(service -> service.scheduleTraffic(configuration.faultPeriodMicros(), options.hasFaults()));
        workload.startArrivals(configuration.envelopesPerSecond());
        context.scheduler()
                .scheduleAt(context.random().nextLong(configuration.faultPeriodMicros()), workload::submitBurst);
        context.scheduler().runFor(configuration.faultPeriodMicros());
        context.traceEvent(() -> "the faults have ended");
        cluster.getValidators().forEach(SimulatedValidator::checkKeptBlocks);
        // In half of the runs the cluster recovers under load.
        context.scheduler().runFor(context.random().drawOneOf(0, 500_000));
        workload.stopArrivals();
        ChangeProgress.waitForEpoch(cluster, configuration.changeCount());
        // Reads find damage, and the recovery must show that the scrub finds it too.
        inboxReaders.forEach(SimulatedInboxReader::stopCalls);
        new ProgressChecker(cluster, workload).waitUntilRecovered();
        if (hasBucketFaults) {
            BucketChecker.checkLongOutages(cluster);
            new ProgressChecker(cluster, workload).waitUntilRecovered();
        }
        services.forEach(DurableService::waitUntilAnswered);
        inboxReaders.forEach(SimulatedInboxReader::checkWholeInbox);
        cluster.stopValidators();
    }

    /** Staging is on throughout, begins at one validator and ends some time after its demand, or is left to the load and the liars. */
    private static void drawStagingDemand(SimulatedCluster cluster, long periodMicros) {
        SimulationContext context = cluster.getContext();
        SeededRandom random = context.random();
        switch (random.nextInt(5)) {
            case 0, 1 -> cluster.setStagingDemand(_ -> true);
            case 2, 3 -> {
                int demanderIndex = random.nextInt(cluster.getGenesis().getValidatorCount());
                long startMicros = random.nextLong(periodMicros);
                long endMicros = startMicros + random.drawLogUniform(100_000, periodMicros);
                cluster.setStagingDemand(index -> index == demanderIndex
                        && context.getNowMicros() >= startMicros
                        && context.getNowMicros() < endMicros);
            }
            default -> {}
        }
    }

    private static SimulatedCluster createCluster(RunConfiguration configuration, SimulationContext context) {
        SeededRandom random = context.random();
        int validatorCount = configuration.validatorCount();
        ClusterKeys keys = ClusterKeys.dealCluster(
                configuration.suite(),
                configuration.firstProtocolVersion(),
                configuration.parameters(),
                validatorCount,
                configuration.gatewayCount() + DURABLE_GATEWAY_COUNT,
                random);
        long parentSeed = random.nextLong();
        return new SimulatedCluster(
                context,
                keys,
                configuration.spareCount(),
                DelayModel.drawModel(validatorCount + configuration.spareCount(), random),
                configuration.laneCapacityBytes(),
                index -> addBucket(
                        configuration,
                        random,
                        ValidatorOptions.drawOptions(
                                index,
                                configuration.roundIntervalMillis(),
                                keys.getGenesis(),
                                configuration.retentionProbability(),
                                configuration.archiveProbability(),
                                configuration.hasAdversarialParents()
                                        ? new AdversarialParents(
                                                index, keys.getGenesis().getQuorumSize(), parentSeed, random)
                                        : ParentOverride.NONE,
                                random)));
    }

    private static ValidatorOptions addBucket(
            RunConfiguration configuration, SeededRandom random, ValidatorOptions options) {
        double probability = configuration.bucketProbability();
        return probability > 0 && random.drawBoolean(probability) ? options.addBucket(random) : options;
    }
}
