package org.nauset.client.fake;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.client.internal.routing.GatewayConnection;
import org.nauset.protocol.api.CreditCost;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.grpc.Credit;
import org.nauset.protocol.grpc.CreditRequest;
import org.nauset.protocol.grpc.GatewayStatus;
import org.nauset.protocol.grpc.SubmitResponse;

/** Sixteen validators in simulated time, with one queue for a gateway's envelopes. Other members fill every block. */
public final class FullClusterPorts extends StalledClusterPorts {
    private static final int BLOCK_INTERVAL_MILLIS = 200;
    private static final int STANDING_COST = 64 << 10;
    private static final int MAX_UNIT_INSTRUCTIONS = 256;

    private record QueuedEnvelope(Envelope envelope, long arrivalMillis) {}

    private static final class CreditStream {
        final GatewayConnection.Listener listener;
        long receivedCost;
        long limit;
        boolean isWaiting;

        CreditStream(GatewayConnection.Listener listener) {
            this.listener = listener;
        }
    }

    private final Queue<QueuedEnvelope> queue = new ArrayDeque<>();
    private final Set<Long> knownSequences = new HashSet<>();
    private final List<Receipt> receipts = new ArrayList<>();
    /** The next ordinal of each open receipt stream. */
    private final Map<GatewayConnection.Listener, Integer> streamOrdinals = new LinkedHashMap<>();

    /** The Submit streams that know credit, by validator. */
    private final Map<Integer, CreditStream> creditStreams = new LinkedHashMap<>();

    private final List<Envelope> signedEnvelopes = new ArrayList<>();
    private boolean knowsCredit;
    private IntFunction<Credit.Supply> supplies = validatorIndex -> Credit.Supply.STANDING;
    private int capacityPerSecond;
    private int latencyMillis;
    private int signingMillis;
    private long signingEndMillis;
    private int handshakeMillis;
    private IntPredicate isCensor = validatorIndex -> false;
    private IntPredicate isFrozen = validatorIndex -> false;
    private int batchMillis;
    private int taskDelayMillis;
    private boolean isStarting;
    private int requestCount;
    private long height;
    private long overdraftCost;

    public FullClusterPorts() {
        Genesis genesis = getGenesis();
        ProtocolParameters defaults = genesis.parameters();
        ProtocolParameters parameters = new ProtocolParameters(
                defaults.maxPayloadBytes(),
                defaults.maxEnvelopeBytes(),
                defaults.maxUnitBytes(),
                MAX_UNIT_INSTRUCTIONS,
                MAX_UNIT_INSTRUCTIONS,
                defaults.fixedVotes(),
                defaults.priorityTierSize(),
                defaults.gcDepth(),
                defaults.sequenceWindow(),
                defaults.snapshotInterval(),
                defaults.maxGatewaysPerMember(),
                defaults.maxReadersPerMember());
        setCommittee(new Genesis(
                        genesis.timestampMillis(),
                        true,
                        parameters,
                        genesis.members(),
                        Bytes.EMPTY,
                        Bytes.EMPTY,
                        List.of())
                .createCommittee());
        scheduleTask(BLOCK_INTERVAL_MILLIS, this::certifyBlock);
    }

    /** The gateway's instructions per second that the cluster orders; 0 pauses it. */
    public void setCapacity(int capacityPerSecond) {
        this.capacityPerSecond = capacityPerSecond;
    }

    /** The least time from an envelope's arrival to its block. */
    public void setLatencyMillis(int latencyMillis) {
        this.latencyMillis = latencyMillis;
    }

    /** From now on new links have credit. A validator with standing credit meets each request, and any other only states its supply. */
    public void setSupplies(IntFunction<Credit.Supply> validatorSupplies) {
        knowsCredit = true;
        supplies = validatorSupplies;
        creditStreams.forEach((validatorIndex, stream) -> {
            if (stream.isWaiting && !isFrozen.test(validatorIndex)) {
                answerRequest(validatorIndex, stream);
            }
        });
    }

    /** Gives one validator's open request a grant. */
    public void grantCredit(int validatorIndex, long cost) {
        CreditStream stream = Objects.requireNonNull(creditStreams.get(validatorIndex));
        sendCredit(stream, cost, supplies.apply(validatorIndex));
    }

    /** Those validators lower their limits to what they have received. They meet the next request. */
    public void withdrawCredit(IntPredicate isSelected) {
        creditStreams.forEach((validatorIndex, stream) -> {
            if (isSelected.test(validatorIndex)) {
                sendCredit(stream, 0, Credit.Supply.SCARCE);
            }
        });
    }

    /** The first status of a new link then takes this long. */
    public void setHandshakeMillis(int handshakeMillis) {
        this.handshakeMillis = handshakeMillis;
    }

    /** Those validators drop every envelope from now on. */
    public void setCensors(IntPredicate isCensor) {
        this.isCensor = isCensor;
    }

    /** Those validators answer no status call and no Submit request from now on. */
    public void setFrozen(IntPredicate isFrozen) {
        this.isFrozen = isFrozen;
    }

    /** Every validator states this with its credit. */
    public void setBatchMillis(int batchMillis) {
        this.batchMillis = batchMillis;
    }

    /** Every task is then this late, as on a saturated event loop. */
    public void setTaskDelayMillis(int taskDelayMillis) {
        this.taskDelayMillis = taskDelayMillis;
    }

    /** Starting validators have no status to give, and answer no request. */
    public void setStarting(boolean isStarting) {
        this.isStarting = isStarting;
    }

    /** The Submit requests with an envelope. */
    public int getRequestCount() {
        return requestCount;
    }

    @Override
    public void scheduleTask(long delayMillis, Runnable task) {
        super.scheduleTask(Math.max(0, delayMillis) + taskDelayMillis, task);
    }

    /** Signatures then take this long each, one after another. */
    public void setSigningMillis(int signingMillis) {
        this.signingMillis = signingMillis;
    }

    public List<Envelope> listSignedEnvelopes() {
        return List.copyOf(signedEnvelopes);
    }

    /** By how much the streams have exceeded their limits, apart from each request's last envelope. */
    public long getOverdraftCost() {
        return overdraftCost;
    }

    @Override
    public CompletableFuture<List<Envelope>> signEnvelopes(List<Envelope> unsignedEnvelopes) {
        signedEnvelopes.addAll(unsignedEnvelopes);
        if (signingMillis == 0) {
            return super.signEnvelopes(unsignedEnvelopes);
        }
        CompletableFuture<List<Envelope>> result = new CompletableFuture<>();
        signingEndMillis = Math.max(signingEndMillis, getMillis()) + (long) signingMillis * unsignedEnvelopes.size();
        scheduleTask(signingEndMillis - getMillis(), () -> result.complete(unsignedEnvelopes));
        return result;
    }

    @Override
    protected @Nullable GatewayStatus createStatus() {
        if (isStarting) {
            return null;
        }
        return knowsCredit ? GatewayStatus.newBuilder().setInitialCredit(0).build() : super.createStatus();
    }

    @Override
    public GatewayConnection openConnection(int validatorIndex, GatewayConnection.Listener listener) {
        GatewayConnection stalledConnection = super.openConnection(validatorIndex, listener);
        CreditStream stream = new CreditStream(listener);
        if (knowsCredit) {
            // A query may open a further connection.
            creditStreams.putIfAbsent(validatorIndex, stream);
        }
        long connectedMillis = getMillis() + handshakeMillis;
        return new GatewayConnection() {
            @Override
            public void requestStatus() {
                if (isFrozen.test(validatorIndex)) {
                    return;
                }
                if (getMillis() < connectedMillis) {
                    scheduleTask(connectedMillis - getMillis(), stalledConnection::requestStatus);
                } else {
                    stalledConnection.requestStatus();
                }
            }

            @Override
            public void requestFreshHeight(Consumer<Long> heightHandler, Consumer<ClientException> errorHandler) {
                stalledConnection.requestFreshHeight(heightHandler, errorHandler);
            }

            @Override
            public void sendEnvelopes(List<Envelope> envelopes, CreditRequest creditRequest) {
                requestCount += envelopes.isEmpty() ? 0 : 1;
                if (isStarting || isFrozen.test(validatorIndex)) {
                    return;
                }
                if (knowsCredit) {
                    for (Envelope envelope : envelopes) {
                        overdraftCost += Math.max(0, stream.receivedCost + 1 - stream.limit);
                        stream.receivedCost += CreditCost.computeCost(envelope);
                    }
                    stream.isWaiting = creditRequest.getCost() > 0;
                    answerRequest(validatorIndex, stream);
                }
                envelopes.stream()
                        .filter(envelope -> !isCensor.test(validatorIndex))
                        .filter(envelope -> knownSequences.add(envelope.getFirstSequence()))
                        .forEach(envelope -> queue.add(new QueuedEnvelope(envelope, getMillis())));
            }

            @Override
            public void startReceipts(long fromOrdinal) {
                streamOrdinals.put(listener, (int) fromOrdinal);
            }

            @Override
            public void stopReceipts() {
                streamOrdinals.remove(listener);
            }

            @Override
            public void requestReceipt(
                    long sequence, Consumer<Receipt> receiptHandler, Consumer<ClientException> errorHandler) {}

            @Override
            public void close() {
                stopReceipts();
                creditStreams.remove(validatorIndex, stream);
                stalledConnection.close();
            }
        };
    }

    private void answerRequest(int validatorIndex, CreditStream stream) {
        Credit.Supply supply = supplies.apply(validatorIndex);
        sendCredit(stream, supply == Credit.Supply.STANDING ? STANDING_COST : 0, supply);
    }

    private void sendCredit(CreditStream stream, long cost, Credit.Supply supply) {
        long limit = stream.receivedCost + cost;
        stream.limit = Math.max(stream.limit, limit);
        stream.isWaiting = stream.isWaiting && cost == 0;
        SubmitResponse response = SubmitResponse.newBuilder()
                .setCredit(Credit.newBuilder().setLimit(limit).setSupply(supply).setBatchMillis(batchMillis))
                .build();
        scheduleTask(1, () -> stream.listener.handleResponse(response));
    }

    private void certifyBlock() {
        scheduleTask(BLOCK_INTERVAL_MILLIS, this::certifyBlock);
        if (capacityPerSecond == 0) {
            return;
        }
        int entryCount = getCommittee().getValidatorCount() * MAX_UNIT_INSTRUCTIONS;
        Checkpoint checkpoint = new Checkpoint(
                new BlockHeader(
                        ++height, Digest.ZERO, 0, entryCount, 0, Digest.ZERO, Digest.ZERO, getMillis(), Digest.ZERO, 0),
                Bytes.EMPTY);
        for (int count = 0; count < capacityPerSecond * BLOCK_INTERVAL_MILLIS / 1000 && hasDueEnvelope(); count++) {
            Envelope envelope = queue.remove().envelope();
            for (int index = 0; index < envelope.getPayloads().size(); index++) {
                EntryLeaf leaf = new EntryLeaf(
                        0,
                        EntryKind.INSTRUCTION,
                        0,
                        Digest.ZERO,
                        receipts.size(),
                        envelope.getFirstSequence() + index,
                        EntryLeaf.computePayloadDigest(envelope.getPayloads().get(index)));
                receipts.add(new Receipt(leaf, Bytes.EMPTY, checkpoint));
            }
        }
        List.copyOf(streamOrdinals.keySet()).forEach(this::sendBlock);
    }

    private boolean hasDueEnvelope() {
        return !queue.isEmpty() && queue.element().arrivalMillis() + latencyMillis <= getMillis();
    }

    private void sendBlock(GatewayConnection.Listener listener) {
        Integer fromOrdinal = streamOrdinals.replace(listener, receipts.size());
        if (fromOrdinal != null && fromOrdinal < receipts.size()) {
            listener.handleReceipts(List.copyOf(receipts.subList(fromOrdinal, receipts.size())), receipts.size());
        }
    }
}
