package org.nauset.simulator.model;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nauset.consensus.port.EnvelopeOutcome;
import org.nauset.protocol.api.CreditCost;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.DealtCluster;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.GenesisMember;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.simulator.model.ModelScenario.Incident;

/**
 * Production gateways and modelled validators in simulated time. Consensus is abstract: all validators create a unit at
 * once, and it is certified five to seven rounds later. A round lasts until a quorum has done its processor work, so
 * requests, handshakes and duplicates slow the cluster as they do on hosts.
 */
final class ModelCluster {
    private static final int CERTIFICATION_ROUNDS = 5;
    private static final int DRAIN_MILLIS = 30_000;
    /** The limits of the hosts to which the costs were fitted. */
    private static final int MAX_ROUND_BYTES = 10 << 20;

    private static final int MAX_ROUND_INSTRUCTIONS = 1 << 17;
    /** About 33 instructions. */
    private static final int BUSY_GATEWAY_UNIT_BYTES = 10_240;
    /** Processor milliseconds at every validator. */
    private static final double ROUND_COST_PER_VALIDATOR = 1.25;

    private static final double INSTRUCTION_COST = 0.009;
    private static final double BURST_INSTRUCTION_COST = 0.0065;
    private static final double SHARED_SIGNATURE_COST = 0.02;
    private static final double CORE_COUNT = 3.4;
    /** What the verification workers get while a host is overloaded. */
    private static final double VERIFICATION_CORE_COUNT = 0.7;

    final ModelScenario scenario;
    final Genesis genesis;
    final SplittableRandom random;
    final ModelMeasurements measurements;
    final List<ModelValidator> validators = new ArrayList<>();
    private final ModelLoad load;
    /** By millisecond. */
    private final List<List<Runnable>> tasks = Stream.<List<Runnable>>generate(ArrayList::new)
            .limit(ModelScenario.END_MILLIS + DRAIN_MILLIS)
            .collect(Collectors.toCollection(ArrayList::new));

    private final ListMultimap<Integer, ModelValidator.Unit> unitsByHeight = ArrayListMultimap.create();
    private final Map<Digest, ModelGateway> gatewaysById = new HashMap<>();
    private final Map<Integer, Long> timestampsByHeight = new HashMap<>();
    private int nowMillis;
    private int round;
    private int stallMillis;
    private long roundStartMillis;
    private long roundInstructionCount;

    private ModelCluster(ModelScenario scenario) {
        this.scenario = scenario;
        random = new SplittableRandom(scenario.seed());
        genesis = createGenesis(scenario);
        measurements = new ModelMeasurements(scenario);
        for (int index = 0; index < scenario.validatorCount(); index++) {
            validators.add(new ModelValidator(this, index));
        }
        load = new ModelLoad(this);
        load.getGateways()
                .forEach(gateway -> gatewaysById.put(gateway.getIdentity().computeId(), gateway));
    }

    static ModelMeasurements.Summary runScenario(ModelScenario scenario) {
        return new ModelCluster(scenario).runToEnd();
    }

    long getMillis() {
        return nowMillis;
    }

    ModelGateway getGateway(Envelope envelope) {
        return gatewaysById.get(envelope.getClientId());
    }

    /** As ServiceStatus.findActiveMembers. A round begins when the previous one has a quorum. */
    BitSet findActiveValidators() {
        BitSet active = new BitSet();
        validators.forEach(validator -> active.set(
                validator.index, validator.newestRound >= round - 3 && validator.getBehavior() != Incident.KILL));
        return getMillisSinceRound() < 1000 ? active : new BitSet();
    }

    int getRound() {
        return round;
    }

    long getMillisSinceRound() {
        return nowMillis - roundStartMillis;
    }

    void scheduleTask(long delayMillis, Runnable task) {
        long dueMillis = nowMillis + Math.max(0, delayMillis);
        if (dueMillis < tasks.size()) {
            tasks.get((int) dueMillis).add(task);
        }
    }

    private ModelMeasurements.Summary runToEnd() {
        scheduleTask(0, this::runRound);
        scheduleTask(ModelScenario.ONSET_MILLIS, this::startIncident);
        for (;
                nowMillis < tasks.size() && (nowMillis < ModelScenario.END_MILLIS || measurements.openCount > 0);
                nowMillis++) {
            load.offerLoad();
            List<Runnable> dueTasks = tasks.get(nowMillis);
            for (int index = 0; index < dueTasks.size(); index++) {
                dueTasks.get(index).run();
            }
            tasks.set(nowMillis, List.of());
        }
        return measurements.createSummary(load.getGateways());
    }

    private void startIncident() {
        measurements.resetCounts();
        startFault(scenario.incident());
        startFault(scenario.variation().secondIncident());
        IntStream.range(0, validators.size())
                .filter(scenario::hoardsCredit)
                .forEach(memberIndex ->
                        validators.forEach(validator -> validator.getAdmission().startHoarding(memberIndex)));
        stallMillis = scenario.variation().rounds().stallMillis();
        load.startIncident();
    }

    private void startFault(Incident incident) {
        int faultBound = genesis.getFaultBound();
        List<Incident> behaviors = List.copyOf(EnumSet.range(Incident.KILL, Incident.FORGED_COPY));
        ModelScenario.Network network = scenario.network();
        switch (incident) {
            case KILL, KILL_WITH_SLOW_ROUNDS, FREEZE, FREEZE_WITH_SLOW_HOSTS, CENSOR_NEARBY ->
                validators.stream()
                        .sorted(Comparator.comparingInt(
                                validator -> -network.bestConnectedSites.indexOf(network.getSite(validator.index))))
                        .limit(faultBound)
                        .forEach(validator -> validator.setBehavior(
                                switch (incident) {
                                    case CENSOR_NEARBY -> Incident.CENSOR;
                                    case KILL_WITH_SLOW_ROUNDS -> Incident.KILL;
                                    case FREEZE_WITH_SLOW_HOSTS -> Incident.FREEZE;
                                    default -> incident;
                                }));
            case MIXED, MIXED_AFTER_STALL, MIXED_SLOW_ONSET ->
                validators
                        .subList(0, faultBound)
                        .forEach(validator -> validator.setBehavior(selectMixedBehavior(behaviors, validator.index)));
            case CENSOR_ALL_LINKS ->
                validators.subList(0, faultBound).forEach(validator -> validator.setBehavior(Incident.CENSOR));
            case SILENT_CENSOR, CENSOR_WITH_FALSE_REPORTS ->
                validators.subList(0, faultBound).forEach(validator -> validator.setBehavior(incident));
            case BRIEF_FREEZE -> interruptValidators(faultBound, Incident.FREEZE, ModelScenario.PAUSE_MILLIS);
            case PAUSE, PAUSE_WITH_BUSY_GATEWAYS ->
                interruptValidators(faultBound + 1, Incident.FREEZE, ModelScenario.PAUSE_MILLIS);
            case POWER_LOSS, COLD_START, POWER_LOSS_WITH_WARM_UP, COLD_START_WITH_WARM_UP ->
                interruptValidators(validators.size(), Incident.KILL, scenario.getOutageMillis());
            case GATEWAY_PAUSE -> validators.getLast().setBehavior(Incident.KILL);
            case HALF_LOAD -> validators.get(0).setBehavior(Incident.KILL);
            default ->
                validators
                        .subList(0, behaviors.contains(incident) ? faultBound : 0)
                        .forEach(validator -> validator.setBehavior(incident));
        }
        if (incident == Incident.MIXED_AFTER_STALL) {
            validators.forEach(validator -> validator.votingMillis = nowMillis + 3000L);
        }
    }

    /** As in the lab's mix, every second liar with copies lacks valid signatures, so its copies delay nothing. */
    private Incident selectMixedBehavior(List<Incident> behaviors, int validatorIndex) {
        Incident behavior = behaviors.get(Math.floorMod(validatorIndex + scenario.seed(), behaviors.size()));
        return behavior == Incident.FORGED_COPY && validatorIndex / behaviors.size() % 2 == 0
                ? Incident.CENSOR
                : behavior;
    }

    /** A killed validator accepts connections again 2 s before it votes, or about 0.7 s if it is cold. */
    private void interruptValidators(int count, Incident behavior, int durationMillis) {
        for (ModelValidator validator : validators.subList(0, count)) {
            validator.setBehavior(behavior);
            validator.votingMillis = nowMillis + (long) durationMillis;
            int listeningMillis = scenario.getColdFraction(nowMillis) > 0 ? random.nextInt(200, 1200) : 2000;
            scheduleTask(
                    durationMillis - (behavior == Incident.KILL ? listeningMillis : 0),
                    () -> validator.setBehavior(Incident.NONE));
        }
    }

    private void runRound() {
        List<ModelValidator> voters =
                validators.stream().filter(ModelValidator::isVoting).toList();
        if (voters.size() < genesis.getQuorumSize()) {
            validators.forEach(ModelValidator::takeClientWork);
            scheduleTask(10, this::runRound);
            return;
        }
        round++;
        roundStartMillis = nowMillis;
        certifyBlock(round - CERTIFICATION_ROUNDS);
        timestampsByHeight.put(round, genesis.timestampMillis() + nowMillis);
        double roundWork = ROUND_COST_PER_VALIDATOR * validators.size();
        double instructionCost = scenario.isBurst() ? BURST_INSTRUCTION_COST : INSTRUCTION_COST;
        int signatureCount = 0;
        long previousInstructionCount = roundInstructionCount;
        roundInstructionCount = 0;
        for (ModelValidator validator : voters) {
            ModelValidator.Unit unit = validator.createUnit(previousInstructionCount);
            int latenessRounds = (validator.index % 3 == 2 ? 1 : 0) + (random.nextInt(20) == 0 ? 1 : 0);
            validator.orderedHeight = Math.max(
                    validator.orderedHeight,
                    round + scenario.variation().rounds().stagingCount() + latenessRounds);
            unitsByHeight.put(validator.orderedHeight, unit);
            roundInstructionCount += unit.envelopes().size();
            measurements.recordUnit(unit.envelopes().size(), nowMillis);
            signatureCount += unit.signatureCount();
            roundWork += scenario.scale()
                    * (unit.envelopes().size() * instructionCost + unit.signatureCount() * SHARED_SIGNATURE_COST);
        }
        double[] clientWork = voters.stream()
                .filter(ModelValidator::isHonest)
                .mapToDouble(ModelValidator::takeClientWork)
                .sorted()
                .toArray();
        roundWork *= 1 + 0.6 * scenario.getColdFraction(nowMillis);
        double processorMillis = (roundWork + clientWork[genesis.getQuorumSize() - 1]) / CORE_COUNT;
        processorMillis *=
                nowMillis >= ModelScenario.ONSET_MILLIS ? scenario.variation().processorSlowdown() : 1;
        if (scenario.isBurst()) {
            processorMillis = Math.max(
                    processorMillis,
                    scenario.scale() * signatureCount * SHARED_SIGNATURE_COST / VERIFICATION_CORE_COUNT);
        }
        scheduleTask(
                stallMillis
                        + (long) (Math.max(scenario.getRoundMillis(nowMillis), processorMillis)
                                * random.nextDouble(0.9, 1.1)),
                this::runRound);
        stallMillis = 0;
    }

    private void certifyBlock(int height) {
        List<ModelValidator.Unit> units = unitsByHeight.removeAll(height);
        if (units.isEmpty()) {
            return;
        }
        int envelopeCount =
                units.stream().mapToInt(unit -> unit.envelopes().size()).sum();
        Checkpoint checkpoint = new Checkpoint(
                new BlockHeader(
                        height,
                        Digest.ZERO,
                        0,
                        envelopeCount,
                        (long) envelopeCount * scenario.getPayloadBytes(),
                        Digest.ZERO,
                        Digest.ZERO,
                        timestampsByHeight.get(height),
                        Digest.ZERO,
                        0),
                Bytes.EMPTY);
        Set<ModelGateway> gateways = new LinkedHashSet<>();
        long[] costsByMember = new long[validators.size()];
        for (ModelValidator.Unit unit : units) {
            unit.proofHandlers().forEach(handler -> handler.accept(height));
            List<EnvelopeOutcome> outcomes = new ArrayList<>();
            for (Envelope envelope : unit.envelopes()) {
                ModelGateway gateway = getGateway(envelope);
                gateways.add(gateway);
                int receiptCount = gateway.receipts.size();
                outcomes.add(
                        gateway.applyEnvelope(envelope, checkpoint)
                                ? EnvelopeOutcome.FINAL
                                : EnvelopeOutcome.OUT_OF_ORDER);
                costsByMember[gateway.memberIndex] +=
                        gateway.receipts.size() > receiptCount ? CreditCost.computeCost(envelope) : 0;
            }
            unit.queue().completeEnvelopes(unit.envelopes(), outcomes);
        }
        validators.stream()
                .filter(ModelValidator::isVoting)
                .forEach(validator -> validator.getAdmission().queue.recordFinalCosts(costsByMember));
        gateways.forEach(ModelGateway::publishReceipts);
    }

    private static Genesis createGenesis(ModelScenario scenario) {
        int validatorCount = scenario.validatorCount();
        ProtocolParameters defaults = ProtocolParameters.createDefaults(validatorCount);
        int maxUnitBytes = scenario.hasBusyGateways()
                ? BUSY_GATEWAY_UNIT_BYTES
                : MAX_ROUND_BYTES / validatorCount / scenario.scale();
        ProtocolParameters parameters = new ProtocolParameters(
                scenario.getPayloadBytes(),
                Math.min(1_000_000, maxUnitBytes - Integer.BYTES),
                maxUnitBytes,
                scenario.getSignatureBudget(),
                Math.max(256, MAX_ROUND_INSTRUCTIONS / validatorCount / scenario.scale()),
                "1",
                validatorCount,
                100,
                defaults.sequenceWindow(),
                50,
                1,
                1);
        GenesisMember member = DealtCluster.dealLocalCluster(4, 0, new Random(1))
                .genesis()
                .members()
                .get(0);
        return new Genesis(
                1_800_000_000_000L,
                true,
                parameters,
                Collections.nCopies(validatorCount, member),
                Bytes.EMPTY,
                Bytes.EMPTY,
                List.of());
    }
}
