package org.nauset.simulator;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.consensus.port.RoundWait;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.cluster.ValidatorOptions;
import org.nauset.simulator.crypto.ClusterKeys;
import org.nauset.simulator.crypto.SignatureSuite;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;
import org.nauset.simulator.host.CostMeter;
import org.nauset.simulator.network.DelayModel;
import org.nauset.simulator.scenario.Network;
import org.nauset.simulator.scenario.ScenarioFile;
import org.nauset.simulator.workload.ClientApi;
import org.nauset.simulator.workload.TimedGateway;
import org.nauset.storage.StoreSettings;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** Measures latency on a wide-area profile, to compare protocol variants. */
final class TimedRun {
    private static final long DRAIN_MICROS = 20 * EventScheduler.MICROS_PER_SECOND;
    private static final long ARRIVAL_INTERVAL_MICROS = 2_000;

    @Option(names = "--profile", required = true, description = "atlantic or global.")
    private String profile = "";

    @Option(names = "--seconds", description = "Simulated seconds to measure (default: ${DEFAULT-VALUE}).")
    private int seconds = 20;

    @Option(names = "--warmup-seconds", description = "Simulated seconds before that (default: ${DEFAULT-VALUE}).")
    private int warmupSeconds = 3;

    @ArgGroup(exclusive = false, heading = "Faults in timed mode:%n")
    private TimedFaults faults = new TimedFaults();

    @ArgGroup(exclusive = false, heading = "A change of committee in timed mode:%n")
    private TimedChange change = new TimedChange();

    @Option(names = "--rate", description = "Instructions per second, a multiple of 500 (default: ${DEFAULT-VALUE}).")
    private int ratePerSecond = 500;

    @Option(names = "--payload-bytes", description = "The size of each instruction.")
    private int payloadBytes;

    @Option(
            names = "--busy-percent",
            description = "The part of the load that goes to one validator, besides its share.")
    private double busyPercent;

    @Option(
            names = "--zipf-gateways",
            description = "Spreads the load like this many gateways with Zipf exponent 1. Default: evenly.")
    private int zipfGatewayCount;

    @Option(
            names = "--gateways",
            description =
                    "Submits through this many production gateways of all members, with Zipf exponent 1, and measures"
                            + " until the receipt. Default: directly to the validators that have no fault.")
    private int gatewayCount;

    @Option(names = "--staging", description = "The honest validators demand staging throughout.")
    private boolean demandsStaging;

    @Option(names = "--sized-for", description = "Uses the unit limits of a cluster of this many validators.")
    private @Nullable Integer sizingValidatorCount;

    @Option(
            names = "--scaled-from",
            description = "Divides the round limits of a cluster of this many validators among the simulated ones.")
    private @Nullable Integer scalingValidatorCount;

    @Option(names = "--uplink-bytes-per-second", description = "Overrides each validator's estimate of its uplink.")
    private long uplinkBytesPerSecond;

    @ArgGroup(exclusive = false, heading = "Hosts in timed mode:%n")
    private TimedHosts hosts = new TimedHosts();

    @Option(
            names = "--timeline-ms",
            description = "Also prints an average validator's progress and work at this interval.")
    private int timelineMillis;

    @Option(names = "--jitter-ms", description = "Maximum extra delay per message (default: ${DEFAULT-VALUE}).")
    private double jitterMillis = 4;

    @Option(names = "--loss-percent", description = "Messages that stall their lane for one round trip.")
    private double lossPercent;

    @Option(names = "--round-interval-ms", description = "Default: the production default.")
    private @Nullable Long roundIntervalMillis;

    @Option(names = "--protocol-version", description = "Default: ${DEFAULT-VALUE}.")
    private int protocolVersion = ProtocolRules.NEWEST_VERSION;

    @Option(names = "--fixed-votes", description = "Default: the genesis default.")
    private @Nullable String fixedVotes;

    @Option(names = "--priority-tier-size", description = "Default: the genesis default.")
    private @Nullable Integer priorityTierSize;

    /** Prints one JSON line. Without --gateways, latency runs from submission to certification at the submitting validator. */
    void measureLatency(long seed, int validatorCount, PrintWriter output) {
        MalformedException.checkRange(
                "--protocol-version",
                protocolVersion,
                ProtocolRules.OLDEST_VOTING_VERSION,
                ProtocolRules.NEWEST_VERSION);
        MalformedException.checkRange("--gateways", gatewayCount, 0, 100_000);
        SimulationContext context = SimulationContext.create(seed, null);
        CostMeter meter = hosts.createMeter();
        ClusterKeys keys = meter.decorateKeys(ClusterKeys.dealCluster(
                SignatureSuite.FAST,
                protocolVersion,
                createParameters(validatorCount),
                validatorCount,
                Math.max(validatorCount, gatewayCount),
                context.random()));
        Network network = readNetwork(validatorCount);
        SimulatedCluster cluster = new SimulatedCluster(
                context,
                keys,
                change.getAddedCount(),
                DelayModel.createWanModel(network, context.random()),
                PeerMessage.MAX_FRAME_BYTES,
                index -> new ValidatorOptions(
                        createSettings(index),
                        StoreSettings.createDefaults(keys.getGenesis(), index),
                        hosts.createTiming(meter, index, validatorCount + change.getAddedCount()),
                        ParentOverride.NONE));
        MalformedException.checkRange("--rate", ratePerSecond, 500, 1_000_000);
        MalformedException.checkRange(
                "--payload-bytes",
                payloadBytes,
                0,
                keys.getGenesis().parameters().maxPayloadBytes());
        List<SimulatedValidator> submitters = new ArrayList<>(change.scheduleChange(cluster));
        submitters.removeAll(faults.scheduleFaults(cluster, network));
        hosts.applyLimits(cluster, meter, submitters);
        submitters.forEach(validator -> meter.enableCounts(validator.getIndex()));
        cluster.setStagingDemand(_ -> demandsStaging);
        cluster.startValidators();

        List<TimedGateway> gateways = openGateways(cluster, network);
        long[] nextSequences = new long[validatorCount];
        long startMicros = warmupSeconds * EventScheduler.MICROS_PER_SECOND;
        long endMicros = startMicros + seconds * EventScheduler.MICROS_PER_SECOND;
        TimedLatencies latencies = new TimedLatencies(context, startMicros, endMicros);
        long submittedCount = 0;
        long arrivalCount = ratePerSecond * ARRIVAL_INTERVAL_MICROS / EventScheduler.MICROS_PER_SECOND;
        long warmupCoinCount = 0;
        long firstEpochEndMicros = 0;
        ClusterTotals settledTotals = null;

        // The load continues until the last measured instruction is final, so that rounds keep their pace.
        while (context.getNowMicros() < endMicros
                || (latencies.getOpenCount() > 0 && context.getNowMicros() < endMicros + DRAIN_MICROS)) {
            context.scheduler().runFor(ARRIVAL_INTERVAL_MICROS);
            if (cluster.getLedger().getChanges().getCommittee().epoch() == 0) {
                firstEpochEndMicros = context.getNowMicros();
            }
            if (timelineMillis > 0
                    && context.getNowMicros() % (timelineMillis * EventScheduler.MICROS_PER_MILLI) == 0) {
                printTimelineRow(context, submitters, meter.takeCounts(), output);
            }
            if (context.getNowMicros() == startMicros) {
                warmupCoinCount = ClusterTotals.sumCounters(submitters, CoreStatus::coinDecisionCount);
            }
            long sinceFaultMicros = context.getNowMicros() - faults.getStartMicros();
            if (settledTotals == null
                    && sinceFaultMicros >= TimedLatencies.ONSET_MICROS
                    && context.getNowMicros() >= startMicros) {
                settledTotals = ClusterTotals.readTotals(cluster, submitters);
            }
            submittedCount += gateways.isEmpty()
                    ? submitDirectly(cluster, submitters, arrivalCount, nextSequences, latencies)
                    : submitToGateways(cluster, gateways, arrivalCount, latencies);
        }
        long verifiedSignatureCount = ClusterTotals.sumCounters(submitters, CoreStatus::verifiedSignatureCount);
        long measuredCoinCount = ClusterTotals.sumCounters(submitters, CoreStatus::coinDecisionCount) - warmupCoinCount;
        long refusedCount = submitters.stream()
                .mapToLong(validator -> Objects.requireNonNull(validator.findProcess())
                        .getQueueStatistics()
                        .overloadedCount())
                .sum();
        ClusterTotals finalTotals = ClusterTotals.readTotals(cluster, submitters);
        long suspicionCount = ClusterTotals.sumCounters(submitters, CoreStatus::suspectedCreatorCount);
        Map<RoundWait, Long> waitMillis = new EnumMap<>(RoundWait.class);
        for (RoundWait reason : RoundWait.values()) {
            waitMillis.put(
                    reason,
                    ClusterTotals.sumCounters(
                                    submitters,
                                    status -> status.roundWaitMillis().getOrDefault(reason, 0L))
                            / submitters.size());
        }
        cluster.stopValidators();
        Map<String, Long> summary = new LinkedHashMap<>();
        summary.put("seed", seed);
        latencies.putPercentiles(faults.getStartMicros(), validatorCount, summary);
        if (settledTotals != null) {
            finalTotals.putRates(settledTotals, summary);
        }
        summary.put("verified_percent", 100 * verifiedSignatureCount / submitters.size() / submittedCount);
        summary.put("suspected_count", Math.ceilDiv(suspicionCount, submitters.size()));
        waitMillis.forEach(
                (reason, millis) -> summary.put("wait_" + reason.name().toLowerCase(Locale.ROOT) + "_ms", millis));
        summary.put("finalized_count", latencies.countFinal());
        summary.put("refused_count", gatewayCount > 0 ? latencies.countRefused() : refusedCount);
        summary.put("unfinished_count", latencies.getOpenCount());
        Stream.of(
                        "blocks",
                        "ordered_units",
                        "coin_decisions",
                        "fetch_requests",
                        "block_requests",
                        "forwarded_bytes",
                        "proxied_bytes",
                        "pipelined_units",
                        "staged_units",
                        "relayed_payloads",
                        "unit_votes",
                        "staging_demands",
                        "unstaged_admissions",
                        "full_staging_windows",
                        "forwarding_timeouts")
                .forEach(name -> summary.put(name, context.coverage().getCount(name)));
        // An average honest validator's, over the whole run.
        summary.put("logged_liar_kb", context.coverage().getCount("logged_liar_bytes") / submitters.size() / 1000);
        context.coverage().getSortedCounts().subMap("liar_", "liar~").forEach(summary::put);
        summary.put("measured_coin_decisions", measuredCoinCount);
        if (firstEpochEndMicros < context.getNowMicros()) {
            summary.put("boundary_ms", firstEpochEndMicros / EventScheduler.MICROS_PER_MILLI);
        }
        output.println(JsonDocuments.formatDocument(summary, false));
        output.flush();
    }

    /** Returns how many of the arrivals were submitted. */
    private long submitDirectly(
            SimulatedCluster cluster,
            List<SimulatedValidator> submitters,
            long arrivalCount,
            long[] nextSequences,
            TimedLatencies latencies) {
        SeededRandom random = cluster.getContext().random();
        // Batches would leave most validators' units empty, and so make the others heavy.
        long batchSize = zipfGatewayCount > 0 ? 1 : arrivalCount;
        long submittedCount = 0;
        for (long count = 0; count < arrivalCount; count += batchSize) {
            SimulatedValidator validator = drawSubmitter(random, submitters);
            if (validator.isPaused()) {
                continue;
            }
            submittedCount += batchSize;
            int index = validator.getIndex();
            List<Envelope> envelopes = new ArrayList<>();
            Queue<TimedLatencies.Sample> samples = new ArrayDeque<>();
            while (envelopes.size() < batchSize) {
                envelopes.add(signInstruction(cluster, cluster.getKeys(), index, nextSequences[index]++));
                samples.add(latencies.startSample(index));
            }
            validator.submitEnvelopes(envelopes, _ -> samples.remove().recordFinality());
        }
        return submittedCount;
    }

    /** Returns arrivalCount. */
    private long submitToGateways(
            SimulatedCluster cluster, List<TimedGateway> gateways, long arrivalCount, TimedLatencies latencies) {
        SeededRandom random = cluster.getContext().random();
        for (long count = 0; count < arrivalCount; count++) {
            int index =
                    busyPercent > 0 && random.drawBoolean(busyPercent / 100) ? 0 : drawZipfIndex(random, gatewayCount);
            TimedLatencies.Sample sample = latencies.startSample(
                    cluster.getGenesis().initialClients().get(index).memberIndex());
            gateways.get(index)
                    .submitPayload(Bytes.wrap(new byte[payloadBytes]), sample::recordFinality, sample::recordRefusal);
        }
        return arrivalCount;
    }

    /** A gateway is at the site of its member's validator. */
    private List<TimedGateway> openGateways(SimulatedCluster cluster, Network network) {
        List<ClientApi> validators = cluster.listClientApis();
        int siteCount = network.countSites();
        List<TimedGateway> gateways = new ArrayList<>();
        for (int index = 0; index < gatewayCount; index++) {
            int site = cluster.getGenesis().initialClients().get(index).memberIndex() % siteCount;
            gateways.add(new TimedGateway(
                    cluster.getContext(),
                    cluster.getKeys(),
                    cluster.getLedger(),
                    validators,
                    index,
                    validatorIndex -> (long) (network.getRoundTripMillis(site, validatorIndex % siteCount)
                            / 2
                            * EventScheduler.MICROS_PER_MILLI)));
        }
        return gateways;
    }

    private SimulatedValidator drawSubmitter(SeededRandom random, List<SimulatedValidator> submitters) {
        if (busyPercent > 0 && random.drawBoolean(busyPercent / 100)) {
            return submitters.getFirst();
        }
        return zipfGatewayCount <= 0
                ? random.drawElement(submitters)
                : submitters.get(drawZipfIndex(random, zipfGatewayCount) % submitters.size());
    }

    /** A log-uniform rank, rounded so that index k has about the weight 1 / (k + 1). */
    private static int drawZipfIndex(SeededRandom random, int count) {
        return (int) Math.round(0.5 * StrictMath.pow(2.0 * count + 1, random.nextDouble())) - 1;
    }

    private static void printTimelineRow(
            SimulationContext context,
            List<SimulatedValidator> validators,
            Map<String, Long> counts,
            PrintWriter output) {
        Map<String, Long> row = new LinkedHashMap<>();
        row.put("ms", context.getNowMicros() / EventScheduler.MICROS_PER_MILLI);
        row.put("round", ClusterTotals.sumCounters(validators, CoreStatus::quorumRound) / validators.size());
        row.put("decided", ClusterTotals.sumCounters(validators, CoreStatus::decidedHeight) / validators.size());
        row.put("certified", ClusterTotals.sumCounters(validators, CoreStatus::certifiedHeight) / validators.size());
        counts.forEach((name, count) -> row.put(name, count / validators.size()));
        output.println(JsonDocuments.formatDocument(row, false));
        output.flush();
    }

    private Envelope signInstruction(SimulatedCluster cluster, ClusterKeys keys, int gatewayIndex, long sequence) {
        ClientIdentity identity = keys.getGenesis().initialClients().get(gatewayIndex);
        Envelope envelope = Envelope.sign(
                keys.clusterContext().getSigningContext(),
                keys.gatewayKeys().get(gatewayIndex),
                EntryKind.INSTRUCTION,
                false,
                identity.computeId(),
                sequence,
                List.of(Bytes.wrap(new byte[payloadBytes])));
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

        return defaults.withRoundIntervals(
                        Objects.requireNonNullElse(roundIntervalMillis, defaults.roundIntervalMillis()),
                        defaults.idleRoundIntervalMillis())
                .withTuning(defaults.tuning().withUplink(uplinkBytesPerSecond));
    }

    private ProtocolParameters createParameters(int validatorCount) {
        int scaledCount = Objects.requireNonNullElse(scalingValidatorCount, validatorCount);
        ProtocolParameters defaults =
                ProtocolParameters.createDefaults(Objects.requireNonNullElse(sizingValidatorCount, scaledCount));
        return new ProtocolParameters(
                defaults.maxPayloadBytes(),
                defaults.maxEnvelopeBytes(),
                defaults.maxUnitBytes() * scaledCount / validatorCount,
                defaults.maxUnitEnvelopes() * scaledCount / validatorCount,
                defaults.maxUnitInstructions() * scaledCount / validatorCount,
                Objects.requireNonNullElse(fixedVotes, defaults.fixedVotes()),
                Objects.requireNonNullElse(
                        priorityTierSize,
                        ProtocolParameters.createDefaults(validatorCount).priorityTierSize()),
                defaults.gcDepth(),
                defaults.sequenceWindow(),
                defaults.snapshotInterval(),
                defaults.maxGatewaysPerMember(),
                defaults.maxReadersPerMember());
    }
}
