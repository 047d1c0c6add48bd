package org.nauset.client.fake;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import org.nauset.client.ClientException;
import org.nauset.client.internal.routing.GatewayConnection;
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
import org.nauset.protocol.grpc.CreditRequest;
import org.nauset.protocol.grpc.SubmitResponse;

/** Sixteen validators in simulated time, with one queue for a gateway's envelopes. Other members fill every block. */
public final class FullClusterPorts extends StalledClusterPorts {
    private static final int BLOCK_INTERVAL_MILLIS = 200;
    private static final int MAX_UNIT_INSTRUCTIONS = 256;

    private record QueuedEnvelope(Envelope envelope, long arrivalMillis) {}

    private final Queue<QueuedEnvelope> queue = new ArrayDeque<>();
    private final Set<Long> knownSequences = new HashSet<>();
    private final List<Receipt> receipts = new ArrayList<>();
    /** The next ordinal of each open receipt stream. */
    private final Map<GatewayConnection.Listener, Integer> streamOrdinals = new LinkedHashMap<>();

    private int capacityPerSecond;
    private int latencyMillis;
    private long height;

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

    @Override
    public GatewayConnection openConnection(int validatorIndex, GatewayConnection.Listener listener) {
        GatewayConnection stalledConnection = super.openConnection(validatorIndex, listener);
        return new GatewayConnection() {
            @Override
            public void requestStatus() {
                stalledConnection.requestStatus();
            }

            @Override
            public void requestFreshHeight(Consumer<Long> heightHandler, Consumer<ClientException> errorHandler) {
                stalledConnection.requestFreshHeight(heightHandler, errorHandler);
            }

            @Override
            public void sendEnvelopes(List<Envelope> envelopes, CreditRequest creditRequest) {
                envelopes.stream()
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
                stalledConnection.close();
            }
        };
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
            EntryLeaf leaf = new EntryLeaf(
                    0,
                    EntryKind.INSTRUCTION,
                    0,
                    Digest.ZERO,
                    receipts.size(),
                    envelope.getFirstSequence(),
                    EntryLeaf.computePayloadDigest(envelope.getPayloads().get(0)));
            receipts.add(new Receipt(leaf, Bytes.EMPTY, checkpoint));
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
            if (hasDueEnvelope()) {
                listener.handleResponse(
                        SubmitResponse.newBuilder().setHasBacklog(true).build());
            }
        }
    }
}
