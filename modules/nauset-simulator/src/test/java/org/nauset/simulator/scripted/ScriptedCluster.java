package org.nauset.simulator.scripted;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PipelinedHeader;
import org.nauset.consensus.message.PipelinedPayload;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.ParentOverride;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.simulator.cluster.SimulatedCluster;
import org.nauset.simulator.cluster.SimulatedProcess;
import org.nauset.simulator.cluster.SimulatedValidator;
import org.nauset.simulator.cluster.ValidatorOptions;
import org.nauset.simulator.crypto.ClusterKeys;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.SimulationContext;
import org.nauset.simulator.network.NetworkEndpoint;
import org.nauset.simulator.scenario.Fault;
import org.nauset.simulator.scenario.FaultAction;
import org.nauset.storage.StoreSettings;

/** A simulated cluster, with all of the simulator's invariant checks, in which the test schedules every fault. */
final class ScriptedCluster {
    /** @param message a pipelined header appears as the whole {@link UnitMessage}, so that scripts treat all units alike */
    record Delivery(int sender, int recipient, PeerMessage message) {}

    private record RoundLimit(LongSupplier maxRound, boolean ignoresAcknowledgements, boolean demandsStaging)
            implements ParentOverride {
        @Override
        public List<SignedHeader> selectParents(List<SignedHeader> admitted, List<SignedHeader> selected) {
            return admitted.isEmpty() || admitted.getFirst().getReference().round() >= maxRound.getAsLong()
                    ? List.of()
                    : selected;
        }
    }

    private static final long TIMEOUT_MILLIS = 60_000;

    final ClusterKeys keys;
    final SimulatedCluster simulation;
    private final Map<Digest, Bytes> stagedPayloads = new HashMap<>();
    private final SimulationContext context;
    private final Map<Integer, ByzantinePeer> byzantinePeers = new TreeMap<>();
    private final long[] roundLimits;
    private final NavigableMap<Long, NavigableMap<Integer, UnitHeader>> headersByRound = new TreeMap<>();
    private final List<Consumer<Delivery>> observers = new ArrayList<>();
    private long nextLoadSequence;
    private Predicate<Delivery> dropFilter = _ -> false;
    private ToLongFunction<Delivery> extraDelayMillis = _ -> 0;

    ScriptedCluster(Consumer<ClusterScript> customizer) {
        ClusterScript script = new ClusterScript();
        customizer.accept(script);
        context = SimulationContext.create(script.seed, null);
        keys = ClusterKeys.dealCluster(
                script.suite,
                script.protocolVersion,
                script.createParameters(),
                script.validatorCount,
                script.gatewayCount,
                context.random());
        roundLimits = new long[script.validatorCount + script.spareCount];
        limitRounds(Long.MAX_VALUE);
        // Equal intervals make the round rate independent of the load.
        simulation = new SimulatedCluster(
                context,
                keys,
                script.spareCount,
                script.delayModel,
                script.laneCapacityBytes,
                index -> new ValidatorOptions(
                        CoreSettings.createDefaults(index, 0)
                                .withTuning(script.tuning)
                                .withHighLoad(script.highLoad)
                                .withRoundIntervals(50, script.idleRoundIntervalMillis),
                        script.storeCustomizer.apply(StoreSettings.createDefaults(keys.getGenesis(), index)),
                        script.timingsByValidator.getOrDefault(index, script.timing),
                        new RoundLimit(
                                () -> roundLimits[index], script.ignoresAcknowledgements, script.demandsStaging)));
        List<Fault> lies = new ArrayList<>(script.lies);
        for (int index : script.byzantineIndexes) {
            // The lie only declares the validator dishonest to the checkers.
            lies.add(Fault.createLie(0, Fault.NO_END_SECONDS, FaultAction.CENSOR, List.of(index), 2));
            getValidator(index).beginOutage();
            byzantinePeers.put(index, new ByzantinePeer(this, index));
        }
        IntStream.range(script.validatorCount, roundLimits.length).forEach(this::stopValidator);
        simulation.assignLies(lies);
        simulation.startValidators();
        byzantinePeers.forEach(simulation.getNetwork()::attachEndpoint);
        listRunningIndexes().forEach(this::interceptInput);
        waitForHeight(1);
    }

    SimulatedValidator getValidator(int index) {
        return simulation.getValidators().get(index);
    }

    SimulatedProcess getProcess(int index) {
        return Objects.requireNonNull(getValidator(index).findProcess(), "validator=" + index + " is down");
    }

    ByzantinePeer getByzantinePeer(int index) {
        return byzantinePeers.get(index);
    }

    CoreStatus getStatus(int index) {
        waitUntil("a step of validator=" + index, () -> getProcess(index).findStatus() != null);
        return getProcess(index).findStatus();
    }

    /** The honest validators that have a process. */
    List<Integer> listRunningIndexes() {
        return simulation.listValidators(validator -> validator.isHonest() && validator.findProcess() != null).stream()
                .map(SimulatedValidator::getIndex)
                .toList();
    }

    long getEventCount(String name) {
        return context.coverage().getCount(name);
    }

    /** The first header of round from each creator that an honest validator has received. */
    NavigableMap<Integer, UnitHeader> getHeaders(long round) {
        return headersByRound.computeIfAbsent(round, _ -> new TreeMap<>());
    }

    /** The observer sees each message that reaches an honest validator. */
    void observeDeliveries(Consumer<Delivery> observer) {
        observers.add(observer);
    }

    /** The observer sees each message that reaches the core of the liar with that index. */
    void observeLiarDeliveries(int index, Consumer<Delivery> observer) {
        SimulatedProcess process = getProcess(index);
        simulation.getNetwork().attachEndpoint(index, new NetworkEndpoint() {
            @Override
            public void handleMessage(int peerIndex, VerifiedMessage verified) {
                observer.accept(new Delivery(peerIndex, index, verified.getMessage()));
                process.handleMessage(peerIndex, verified);
            }

            @Override
            public void handlePeerConnected(int peerIndex) {
                process.handlePeerConnected(peerIndex);
            }
        });
    }

    void recordBlockRequests(int sender, List<BlockRequest> requests) {
        observeDeliveries(delivery -> {
            if (delivery.sender() == sender && delivery.message() instanceof BlockRequest request) {
                requests.add(request);
            }
        });
    }

    void dropDeliveries(Predicate<Delivery> filter) {
        dropFilter = filter;
    }

    /** Holds messages back at their recipients, so that later ones may overtake them. */
    void delayDeliveries(ToLongFunction<Delivery> delayMillis) {
        extraDelayMillis = delayMillis;
    }

    /** No validator signs a unit above round. */
    void limitRounds(long round) {
        Arrays.fill(roundLimits, round);
    }

    void limitRounds(int index, long round) {
        roundLimits[index] = round;
    }

    /** Lets all running validators sign one common round and no further, and returns it. */
    long pauseRounds() {
        long round = headersByRound.lastKey() + 2;
        limitRounds(round);
        waitUntilAll("round=" + round, status -> status.lastSignedRound() == round);
        runFor(100);
        return round;
    }

    void resumeRounds() {
        limitRounds(Long.MAX_VALUE);
    }

    void stopValidator(int index) {
        getValidator(index).beginOutage();
    }

    void startValidator(int index) {
        getValidator(index).endOutage();
        interceptInput(index);
    }

    void restartAllValidators() {
        List<Integer> indexes = listRunningIndexes();
        indexes.forEach(this::stopValidator);
        indexes.forEach(this::startValidator);
    }

    /** Call while the validator is stopped. */
    void wipeDisk(int index) {
        getValidator(index).getDisk().wipeDisk();
        getValidator(index).recordDiskLoss();
    }

    /** Restarts the validator with an empty data directory. */
    void replaceDisk(int index) {
        stopValidator(index);
        wipeDisk(index);
        startValidator(index);
    }

    /** With change 1, nothing that sender sends arrives until a call with change -1. */
    void stallOutput(int sender, int change) {
        IntStream.range(0, roundLimits.length)
                .forEach(peer -> simulation.getNetwork().changeStallCount(sender, peer, change));
    }

    void runFor(long millis) {
        context.scheduler().runFor(millis * EventScheduler.MICROS_PER_MILLI);
    }

    void waitUntil(String description, BooleanSupplier condition) {
        for (long elapsedMillis = 0; !condition.getAsBoolean(); elapsedMillis++) {
            if (elapsedMillis == TIMEOUT_MILLIS) {
                throw new AssertionError("timeout while waiting for " + description + "; statuses="
                        + listRunningIndexes().stream()
                                .map(index -> getProcess(index).findStatus())
                                .toList());
            }
            runFor(1);
        }
    }

    void waitUntilAll(String description, Predicate<CoreStatus> condition) {
        waitUntil(
                description,
                () -> listRunningIndexes().stream()
                        .map(index -> getProcess(index).findStatus())
                        .allMatch(status -> status != null && condition.test(status)));
    }

    /** Waits until every running validator is active and stores all blocks up to height. */
    void waitForHeight(long height) {
        waitUntilAll(
                "height=" + height,
                status -> status.phase() == CoreStatus.Phase.ACTIVE
                        && status.certifiedHeight() >= height
                        && status.missingBlockHeight() == 0);
    }

    long getReportedHeight() {
        return simulation.getLedger().getReportedHeight();
    }

    /** Waits for blockCount new blocks, asserts that all running validators store the same chain, and returns it. */
    List<CertifiedBlock> waitForIdenticalBlocks(int blockCount) {
        long height = getReportedHeight() + blockCount;
        waitForHeight(height);
        List<CertifiedBlock> expected = readBlocks(listRunningIndexes().getFirst(), height);
        listRunningIndexes().forEach(index -> assertStoredBlocks(index, expected));
        return expected;
    }

    void assertStoredBlocks(int index, List<CertifiedBlock> expected) {
        assertThat(readBlocks(index, expected.size()).stream().map(ScriptedCluster::listContent))
                .as("blocks of validator=%d", index)
                .isEqualTo(expected.stream().map(ScriptedCluster::listContent).toList());
    }

    List<CertifiedBlock> readBlocks(int index, long lastHeight) {
        return LongStream.rangeClosed(1, lastHeight)
                .mapToObj(height -> Objects.requireNonNull(
                        getProcess(index).getArchive().readBlock(height), "no block at height=" + height))
                .toList();
    }

    static List<Entry> listEntries(List<CertifiedBlock> blocks) {
        return blocks.stream().flatMap(block -> block.entries().stream()).toList();
    }

    /** The height of the block that orders unit, or 0. */
    static long findOrderingHeight(List<CertifiedBlock> blocks, UnitMessage unit) {
        return blocks.stream()
                .filter(block -> block.batch().stream()
                        .map(BatchUnit::reference)
                        .anyMatch(unit.unit().getReference()::equals))
                .mapToLong(CertifiedBlock::getHeight)
                .findFirst()
                .orElse(0);
    }

    static Bytes encodeText(String text) {
        return Bytes.wrap(text.getBytes(StandardCharsets.UTF_8));
    }

    SigningContext getSigningContext() {
        return keys.clusterContext().getSigningContext();
    }

    ClientIdentity getGateway() {
        return keys.getGenesis().initialClients().getFirst();
    }

    /** Signs as the first gateway, and tells the forgery check. */
    Envelope signInstructions(long firstSequence, String... payloads) {
        return recordSigned(
                getGateway(),
                Envelope.sign(
                        getSigningContext(),
                        keys.gatewayKeys().getFirst(),
                        EntryKind.INSTRUCTION,
                        /* isOrdered= */ false,
                        getGateway().computeId(),
                        firstSequence,
                        Stream.of(payloads).map(ScriptedCluster::encodeText).toList()));
    }

    Envelope recordSigned(ClientIdentity identity, Envelope envelope) {
        simulation.getLedger().registerClient(identity).recordSignedEnvelope(envelope);
        return envelope;
    }

    void submitEnvelope(int index, Envelope envelope) {
        getValidator(index).submitEnvelopes(List.of(envelope), _ -> {});
    }

    /** Submits one instruction every 10 ms to each of validatorIndexes in turn. */
    void runLoad(long firstSequence, int instructionCount, List<Integer> validatorIndexes) {
        for (int offset = 0; offset < instructionCount; offset++) {
            submitEnvelope(
                    validatorIndexes.get(offset % validatorIndexes.size()),
                    signInstructions(firstSequence + offset, "load " + offset));
            runFor(10);
        }
    }

    /** Submits one envelope every 10 ms to each of validatorIndexes in turn. Its sequence numbers continue from 0. */
    void runByteLoad(int millis, int kilobytesPerSecond, List<Integer> validatorIndexes) {
        String[] payloads = new String[kilobytesPerSecond / 100];
        Arrays.fill(payloads, "x".repeat(1000));
        for (int offset = 0; offset < millis / 10; offset++) {
            submitEnvelope(
                    validatorIndexes.get(offset % validatorIndexes.size()),
                    signInstructions(nextLoadSequence, payloads));
            nextLoadSequence += payloads.length;
            runFor(10);
        }
    }

    private static List<Object> listContent(CertifiedBlock block) {
        return List.of(block.checkpoint(), block.batch(), block.records(), block.entries());
    }

    private void interceptInput(int index) {
        SimulatedProcess process = getProcess(index);
        Map<Integer, Bytes> pipelinedPayloads = new HashMap<>();
        simulation.getNetwork().attachEndpoint(index, new NetworkEndpoint() {
            @Override
            public void handleMessage(int peerIndex, VerifiedMessage verified) {
                PeerMessage message = verified.getMessage();
                if (message instanceof PipelinedPayload(Bytes payload)) {
                    pipelinedPayloads.put(peerIndex, payload);
                } else if (message instanceof PipelinedHeader(SignedHeader header)) {
                    message = new UnitMessage(
                            List.of(), new Unit(header, pipelinedPayloads.getOrDefault(peerIndex, Bytes.EMPTY)));
                } else if (message instanceof StagedPayload staged) {
                    stagedPayloads.put(
                            PayloadKey.truncateDigest(verified.getPayload().digest()), staged.payload());
                } else if (message instanceof StagedUnit staged) {
                    Bytes payload = stagedPayloads.get(staged.key().digestPrefix());
                    message = new UnitMessage(
                            staged.strongParentDigests(),
                            new Unit(
                                    staged.header(),
                                    payload == null
                                            ? Bytes.EMPTY
                                            : UnitPayload.replaceClockLead(payload, staged.clockLeadMillis())));
                }
                Delivery delivery = new Delivery(peerIndex, index, message);
                if (dropFilter.test(delivery)) {
                    return;
                }
                if (delivery.message() instanceof UnitMessage(List<Digest> unusedDigests, Unit unit)
                        && !byzantinePeers.containsKey(unit.getHeader().creator())) {
                    getHeaders(unit.getHeader().round())
                            .putIfAbsent(unit.getHeader().creator(), unit.getHeader());
                }
                observers.forEach(observer -> observer.accept(delivery));
                long delayMicros = extraDelayMillis.applyAsLong(delivery) * EventScheduler.MICROS_PER_MILLI;
                if (delayMicros == 0) {
                    process.handleMessage(peerIndex, verified);
                } else {
                    context.scheduler().scheduleAfter(delayMicros, () -> process.handleMessage(peerIndex, verified));
                }
            }

            @Override
            public void handlePeerConnected(int peerIndex) {
                process.handlePeerConnected(peerIndex);
            }
        });
    }
}
