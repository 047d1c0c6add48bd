package org.nauset.simulator.model;

import com.google.common.base.Preconditions;
import com.google.common.collect.Maps;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.Gateway;
import org.nauset.client.gateway.GatewaySettings;
import org.nauset.client.gateway.GatewayStart;
import org.nauset.client.gateway.Submission;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.client.internal.routing.GatewayPorts;
import org.nauset.client.internal.routing.ValidatorDirectory;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ClientIdentity;
import org.nauset.protocol.genesis.ClientRole;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.grpc.ErrorCode;

/** A production gateway with its application, its ports into the model, and its part of the ledger. */
final class ModelGateway implements GatewayPorts {
    final Bytes payload;
    final int memberIndex;
    /** By ordinal. */
    final List<Receipt> receipts = new ArrayList<>();

    final Set<ModelConnection> streamingConnections = new LinkedHashSet<>();
    /** By open sequence number, the first round in which a unit had a valid copy. */
    final Map<Long, Integer> unitRounds = new HashMap<>();

    final Set<Long> forgedSequences = new HashSet<>();
    private final ModelCluster cluster;
    private final Digest payloadDigest;
    private final ClientIdentity identity;
    private final GatewaySettings settings;
    private final ValidatorDirectory directory;
    private final BitSet finalSequences = new BitSet();
    /** The application's journal: the submission time of each instruction without a receipt. */
    private final Map<Long, Long> submissionMillis = new HashMap<>();

    /** If it is not null, it takes all instructions, and gateway is closed. */
    private final @Nullable ModelDurableGateway durableGateway;

    private Gateway gateway;
    private long nextOrdinal;
    private long nextSequence;
    private boolean isRestarting;

    ModelGateway(ModelCluster cluster, int gatewayIndex, int memberIndex, boolean isOrdered) {
        identity = new ClientIdentity(
                ClientRole.GATEWAY,
                memberIndex,
                Bytes.wrap(ByteBuffer.allocate(ClientIdentity.PUBLIC_KEY_BYTES)
                        .putInt(gatewayIndex)
                        .array()));
        settings = GatewaySettings.DEFAULTS.withOrdered(isOrdered);
        this.cluster = cluster;
        payload = Bytes.wrap(new byte[cluster.scenario.getPayloadBytes()]);
        payloadDigest = EntryLeaf.computePayloadDigest(payload);
        this.memberIndex = memberIndex;
        directory = new ValidatorDirectory(
                cluster.genesis.createCommittee(),
                cluster.scenario.incident() == ModelScenario.Incident.CENSOR_ALL_LINKS
                        ? IntStream.range(0, 7)
                                .mapToObj(offset -> (memberIndex + offset) % cluster.genesis.getFaultBound())
                                .toList()
                        : List.of());
        gateway = openGateway();
        durableGateway = cluster.scenario.variation().call() == ModelVariation.Call.DURABLE_SUBMIT
                ? new ModelDurableGateway(this, settings, cluster.measurements)
                : null;
        if (durableGateway != null) {
            gateway.close();
        }
    }

    void restartGateway() {
        Preconditions.checkState(durableGateway == null, "the model does not restart a durable gateway");
        isRestarting = true;
        gateway.close();
        isRestarting = false;
        gateway = openGateway();
    }

    void submitInstruction() {
        long scheduledMillis = getMillis();
        cluster.measurements.openCount++;
        if (durableGateway != null) {
            durableGateway.submitInstruction();
            return;
        }
        CompletableFuture<Submission> result;
        try {
            result = cluster.scenario.suppliesSequences()
                    ? CompletableFuture.completedFuture(gateway.submit(nextSequence, payload))
                    : cluster.scenario.variation().call() == ModelVariation.Call.SUBMIT
                            ? CompletableFuture.completedFuture(gateway.submit(payload))
                            : gateway.submitAsync(payload);
        } catch (ClientException exception) {
            result = CompletableFuture.failedFuture(exception);
        }
        var _ = result.whenComplete((submission, failure) -> {
            if (failure == null) {
                nextSequence = submission.sequence() + 1;
                submissionMillis.put(submission.sequence(), scheduledMillis);
            } else if (failure instanceof ClientException exception && exception.getCode() == ErrorCode.OVERLOADED) {
                cluster.measurements.recordRefusal(memberIndex);
            } else if (isRestarting) {
                // The instruction has no number, so it is in no journal.
                cluster.measurements.openCount--;
            }
        });
    }

    long getLatencyMillis() {
        return gateway.getStatistics().latencyMillis();
    }

    boolean isAtHome() {
        return gateway.getStatistics().primaryValidatorIndex() == memberIndex;
    }

    boolean isFinal(long sequence) {
        return finalSequences.get((int) sequence);
    }

    /** Returns false if the block skips the envelope as out of order. */
    boolean applyEnvelope(Envelope envelope, Checkpoint checkpoint) {
        long sequence = envelope.getFirstSequence();
        if (envelope.isOrdered() && sequence > receipts.size()) {
            return false;
        }
        if (!isFinal(sequence)) {
            finalSequences.set((int) sequence);
            unitRounds.remove(sequence);
            EntryLeaf leaf = new EntryLeaf(
                    0, EntryKind.INSTRUCTION, memberIndex, Digest.ZERO, receipts.size(), sequence, payloadDigest);
            receipts.add(new Receipt(leaf, Bytes.EMPTY, checkpoint));
        }
        return true;
    }

    void publishReceipts() {
        streamingConnections.forEach(ModelConnection::sendReceipts);
    }

    @Override
    public Genesis getGenesis() {
        return cluster.genesis;
    }

    @Override
    public ClientIdentity getIdentity() {
        return identity;
    }

    @Override
    public ValidatorDirectory getDirectory() {
        return directory;
    }

    @Override
    public long getMillis() {
        return cluster.getMillis();
    }

    @Override
    public void scheduleTask(long delayMillis, Runnable task) {
        cluster.measurements.taskCount++;
        cluster.scheduleTask(delayMillis, task);
    }

    @Override
    public RandomGenerator getRandom() {
        return cluster.random;
    }

    @Override
    public GatewayConnection openConnection(int validatorIndex, GatewayConnection.Listener listener) {
        return new ModelConnection(cluster, this, cluster.validators.get(validatorIndex), listener);
    }

    @Override
    public CompletableFuture<List<Envelope>> signEnvelopes(List<Envelope> unsignedEnvelopes) {
        return CompletableFuture.completedFuture(unsignedEnvelopes);
    }

    private Gateway openGateway() {
        GatewayStart start = new GatewayStart(
                nextOrdinal, nextSequence, Maps.asMap(submissionMillis.keySet(), sequence -> payload), Set.of());
        return Gateway.open(this, settings, start, this::handleReceipt);
    }

    private void handleReceipt(Receipt receipt) {
        Preconditions.checkState(receipt.leaf().ordinal() == nextOrdinal++, receipt);
        cluster.measurements.recordReceipt(
                memberIndex, submissionMillis.remove(receipt.leaf().sequence()), getMillis());
    }
}
