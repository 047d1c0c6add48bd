package org.nauset.lab.simulation;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.CoreTuning;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.lab.scenario.Fault;
import org.nauset.lab.scenario.FaultAction;
import org.nauset.lab.scenario.Network;
import org.nauset.lab.scenario.ScenarioFile;
import org.nauset.lab.simulation.cluster.ProcessTiming;
import org.nauset.lab.simulation.cluster.SimulatedCluster;
import org.nauset.lab.simulation.cluster.SimulatedValidator;
import org.nauset.lab.simulation.cluster.ValidatorOptions;
import org.nauset.lab.simulation.crypto.ClusterKeys;
import org.nauset.lab.simulation.crypto.SignatureSuite;
import org.nauset.lab.simulation.engine.EventScheduler;
import org.nauset.lab.simulation.engine.SimulationContext;
import org.nauset.lab.simulation.network.DelayModel;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.storage.StoreSettings;
import picocli.CommandLine.Option;

/** Measures latency on a wide-area profile, to compare protocol variants. */
final class TimedRun {
    private static final long DRAIN_MICROS = 20 * EventScheduler.MICROS_PER_SECOND;
    private static final long ARRIVAL_INTERVAL_MICROS = 2_000;
    private static final long MEAN_PAUSE_INTERVAL_MICROS = 2 * EventScheduler.MICROS_PER_SECOND;
    private static final int CONFLICTING_UNIT_COUNT = 1_000;

    @Option(names = "--profile", required = true, description = "atlantic or global.")
    private String profile = "";

    @Option(names = "--seconds", description = "Simulated seconds to measure (default: ${DEFAULT-VALUE}).")
    private int seconds = 20;

    @Option(names = "--warmup-seconds", description = "Simulated seconds before that (default: ${DEFAULT-VALUE}).")
    private int warmupSeconds = 3;

    @Option(names = "--crashed", description = "How many validators are killed.")
    private int crashedCount;

    @Option(names = "--fault-at-seconds", description = "When the kills and lies begin, from the start of the warm-up.")
    private double faultSeconds;

    @Option(names = "--best-connected", description = "The faulty validators are the best-connected, not random ones.")
    private boolean selectsBestConnected;

    @Option(
            names = "--processing-ms",
            description = "Maximum delay of each worker task and each fsync; a core step takes up to a quarter of it.")
    private double processingMillis;

    @Option(
            names = "--lie",
            split = ",",
            description = "Lying actions, such as SPLIT_VOTES, of f validators minus the crashed ones.")
    private List<FaultAction> lyingActions = new ArrayList<>();

    @Option(names = "--jitter-ms", description = "Maximum extra delay per message (default: ${DEFAULT-VALUE}).")
    private double jitterMillis = 4;

    @Option(names = "--loss-percent", description = "Messages that stall their lane for one round trip.")
    private double lossPercent;

    @Option(names = "--pause-ms", description = "Each validator pauses for up to this long every 2 s on average.")
    private int pauseMillis;

    @Option(names = "--round-interval-ms", description = "Default: the production default.")
    private @Nullable Long roundIntervalMillis;

    @Option(names = "--fixed-votes", description = "Default: the genesis default.")
    private @Nullable String fixedVotes;

    @Option(names = "--priority-tier-size", description = "Default: the genesis default.")
    private @Nullable Integer priorityTierSize;

    @Option(
            names = "--avoid-late-parents",
            arity = "1",
            description = "true or false. Default: the production default.")
    private @Nullable Boolean avoidsLateParents;

    /** Prints one JSON line. Latency runs from submission to certification at the submitting validator. */
    void measureLatency(long seed, int validatorCount, PrintWriter output) {
        SimulationContext context = SimulationContext.create(seed, null);
        ClusterKeys keys = ClusterKeys.dealCluster(
                SignatureSuite.FAST,
                createParameters(validatorCount),
                validatorCount,
                validatorCount,
                context.random());
        Network network = readNetwork(validatorCount);
        long processingMicros = (long) (processingMillis * EventScheduler.MICROS_PER_MILLI);
        SimulatedCluster cluster = new SimulatedCluster(
                context,
                keys,
                DelayModel.createWanModel(network, context.random()),
                PeerMessage.MAX_FRAME_BYTES,
                index -> new ValidatorOptions(
                        createSettings(index),
                        StoreSettings.createDefaults(keys.getGenesis(), index),
                        new ProcessTiming(processingMicros / 4, processingMicros, 0, processingMicros),
                        ParentOverride.NONE));
        MalformedException.checkRange(
                "--crashed", crashedCount, 0, keys.getGenesis().getFaultBound());
        List<SimulatedValidator> submitters = new ArrayList<>(cluster.getValidators());
        submitters.removeAll(scheduleFaults(context, cluster, network));
        cluster.startValidators();
        if (pauseMillis > 0) {
            cluster.getValidators().forEach(validator -> schedulePause(context, validator));
        }

        Histogram latencies = new Histogram(3);
        List<Histogram> memberLatencies =
                Stream.generate(() -> new Histogram(3)).limit(validatorCount).toList();
        long[] nextSequences = new long[validatorCount];
        long startMicros = warmupSeconds * EventScheduler.MICROS_PER_SECOND;
        long endMicros = startMicros + seconds * EventScheduler.MICROS_PER_SECOND;
        long submittedCount = 0;
        long warmupCoinCount = 0;

        // The load continues until the last measured instruction is final, so that rounds keep their pace.
        while (context.getNowMicros() < endMicros
                || (latencies.getTotalCount() < submittedCount && context.getNowMicros() < endMicros + DRAIN_MICROS)) {
            context.scheduler().runFor(ARRIVAL_INTERVAL_MICROS);
            if (context.getNowMicros() == startMicros) {
                warmupCoinCount = sumCounters(submitters, CoreStatus::coinDecisionCount);
            }
            boolean isMeasured = context.getNowMicros() >= startMicros && context.getNowMicros() < endMicros;
            SimulatedValidator validator = context.random().drawElement(submitters);
            if (validator.isPaused()) {
                continue;
            }
            submittedCount += isMeasured ? 1 : 0;
            int index = validator.getIndex();
            validator.submitEnvelopes(
                    List.of(signInstruction(cluster, keys, index, nextSequences[index]++)), latencyMicros -> {
                        if (isMeasured) {
                            latencies.recordValue(latencyMicros);
                            memberLatencies.get(index).recordValue(latencyMicros);
                        }
                    });
        }
        long verifiedSignatureCount = sumCounters(submitters, CoreStatus::verifiedSignatureCount);
        long measuredCoinCount = sumCounters(submitters, CoreStatus::coinDecisionCount) - warmupCoinCount;
        long refusedCount = submitters.stream()
                .mapToLong(validator -> Objects.requireNonNull(validator.findProcess())
                        .getQueueStatistics()
                        .overloadedCount())
                .sum();
        cluster.stopValidators();
        Map<String, Long> summary = new LinkedHashMap<>();
        summary.put("seed", seed);
        summary.put("p50_ms", latencies.getValueAtPercentile(50) / EventScheduler.MICROS_PER_MILLI);
        summary.put("p99_ms", latencies.getValueAtPercentile(99) / EventScheduler.MICROS_PER_MILLI);
        summary.put("max_ms", latencies.getMaxValue() / EventScheduler.MICROS_PER_MILLI);
        summary.put(
                "worst_member_p99_ms",
                memberLatencies.stream()
                                .mapToLong(member -> member.getValueAtPercentile(99))
                                .max()
                                .orElseThrow()
                        / EventScheduler.MICROS_PER_MILLI);
        summary.put(
                "verified_percent",
                100
                        * verifiedSignatureCount
                        / submitters.size()
                        / Arrays.stream(nextSequences).sum());
        summary.put("finalized_count", latencies.getTotalCount());
        summary.put("refused_count", refusedCount);
        summary.put("unfinished_count", submittedCount - latencies.getTotalCount());
        Stream.of("blocks", "ordered_units", "coin_decisions", "fetch_requests", "block_requests")
                .forEach(name -> summary.put(name, context.coverage().getCount(name)));
        summary.put("measured_coin_decisions", measuredCoinCount);
        output.println(JsonDocuments.formatDocument(summary, false));
        output.flush();
    }

    private static long sumCounters(List<SimulatedValidator> validators, ToLongFunction<CoreStatus> counter) {
        return validators.stream()
                .map(validator ->
                        Objects.requireNonNull(validator.findProcess()).findStatus())
                .mapToLong(status -> counter.applyAsLong(Objects.requireNonNull(status)))
                .sum();
    }

    /** Returns the validators that crash or lie. */
    private List<SimulatedValidator> scheduleFaults(
            SimulationContext context, SimulatedCluster cluster, Network network) {
        int faultBound = cluster.getGenesis().getFaultBound();
        List<SimulatedValidator> faulty = selectsBestConnected
                ? cluster.getValidators().stream()
                        .sorted(Comparator.comparingDouble(
                                validator -> sumRoundTripsMillis(network, validator.getIndex())))
                        .limit(faultBound)
                        .toList()
                : context.random().drawSample(cluster.getValidators(), faultBound);
        List<SimulatedValidator> crashed = faulty.subList(0, crashedCount);
        context.scheduler()
                .scheduleAfter(
                        (long) (faultSeconds * EventScheduler.MICROS_PER_SECOND),
                        () -> crashed.forEach(SimulatedValidator::retireValidator));
        List<Integer> liars = faulty.stream()
                .skip(crashedCount)
                .map(SimulatedValidator::getIndex)
                .sorted()
                .toList();
        cluster.assignLies(lyingActions.stream()
                .map(action ->
                        Fault.createLie(faultSeconds, Fault.NO_END_SECONDS, action, liars, CONFLICTING_UNIT_COUNT))
                .toList());
        return lyingActions.isEmpty() ? crashed : faulty;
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

    private static Envelope signInstruction(
            SimulatedCluster cluster, ClusterKeys keys, int gatewayIndex, long sequence) {
        ClientIdentity identity = keys.getGenesis().initialClients().get(gatewayIndex);
        Envelope envelope = Envelope.sign(
                keys.clusterContext().getSigningContext(),
                keys.gatewayKeys().get(gatewayIndex),
                EntryKind.INSTRUCTION,
                false,
                identity.computeId(),
                sequence,
                List.of(Bytes.EMPTY));
        cluster.getLedger().registerClient(identity).recordSignedEnvelope(envelope);
        return envelope;
    }

    private Network readNetwork(int validatorCount) {
        Map<String, Object> scenario = Map.of(
                "validator_count",
                validatorCount,
                "gateway_count",
                validatorCount,
                "load",
                Map.of("rate", 1, "duration_seconds", seconds),
                "network",
                Map.of("profile", profile, "jitter_ms", jitterMillis, "loss_percent", lossPercent));
        return ScenarioFile.parse(JsonDocuments.formatDocument(scenario, false), Path.of(""))
                .network();
    }

    private CoreSettings createSettings(int validatorIndex) {
        CoreSettings defaults = CoreSettings.createDefaults(validatorIndex, 0);
        CoreTuning tuning = defaults.tuning();
        return defaults.withRoundIntervals(
                        Objects.requireNonNullElse(roundIntervalMillis, defaults.roundIntervalMillis()),
                        defaults.idleRoundIntervalMillis())
                .withTuning(new CoreTuning(
                        tuning.sharesVerification(),
                        Objects.requireNonNullElse(avoidsLateParents, tuning.avoidsLateParents()),
                        tuning.checkpointShareDelayMillis(),
                        tuning.unitCacheBytes()));
    }

    private ProtocolParameters createParameters(int validatorCount) {
        ProtocolParameters defaults = ProtocolParameters.createDefaults(validatorCount);
        return new ProtocolParameters(
                defaults.maxPayloadBytes(),
                defaults.maxEnvelopeBytes(),
                defaults.maxUnitBytes(),
                defaults.maxUnitEnvelopes(),
                defaults.maxUnitInstructions(),
                Objects.requireNonNullElse(fixedVotes, defaults.fixedVotes()),
                Objects.requireNonNullElse(priorityTierSize, defaults.priorityTierSize()),
                defaults.gcDepth(),
                defaults.sequenceWindow(),
                defaults.snapshotInterval(),
                defaults.maxGatewaysPerMember(),
                defaults.maxReadersPerMember());
    }
}
