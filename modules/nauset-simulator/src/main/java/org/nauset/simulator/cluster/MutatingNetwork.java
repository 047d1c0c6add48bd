package org.nauset.simulator.cluster;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.ForwardingPeerNetwork;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.simulator.adversary.OwnStagedUnits;
import org.nauset.simulator.engine.SeededRandom;
import org.nauset.simulator.engine.SimulationContext;

/**
 * Makes a liar fuzz its peers. Beside its own messages it sends mutations that still decode, and replays of what it has
 * sent or received. It also replaces some of its units with validly signed mutations.
 */
final class MutatingNetwork extends ForwardingPeerNetwork {
    private static final int MAX_RECORDED_MESSAGES = 256;
    private static final int MAX_MUTATED_FRAME_BYTES = 64 << 10;
    private static final long[] EXTREME_VALUES = {0, 1, Integer.MAX_VALUE, ByteReader.MAX_COUNTER, Long.MAX_VALUE, -1};

    private final SimulationContext context;
    private final ClusterContext cluster;
    private final SigningKey key;
    private final int ownIndex;
    private final double mutationProbability;
    private final OwnStagedUnits stagedUnits;
    private final List<PeerMessage> recordedMessages = new ArrayList<>();
    /** Every peer gets the same replacement, so that a mutation alone proves no fork. */
    private final Map<UnitReference, PeerMessage> unitReplacements = new HashMap<>();

    MutatingNetwork(
            PeerNetwork network,
            SimulationContext context,
            ClusterContext cluster,
            SigningKey key,
            int ownIndex,
            double mutationProbability) {
        super(network);
        this.context = context;
        this.cluster = cluster;
        this.key = key;
        this.ownIndex = ownIndex;
        stagedUnits = new OwnStagedUnits(ownIndex);
        this.mutationProbability = mutationProbability;
    }

    void recordMessage(PeerMessage message) {
        if (recordedMessages.size() < MAX_RECORDED_MESSAGES) {
            recordedMessages.add(message);
        } else {
            recordedMessages.set(context.random().nextInt(MAX_RECORDED_MESSAGES), message);
        }
    }

    @Override
    public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
        SeededRandom random = context.random();
        recordMessage(message);
        if (stagedUnits.expandMessage(message) instanceof UnitMessage(List<Digest> unusedDigests, Unit unit)
                && unit.getHeader().creator() == ownIndex) {
            network.send(
                    peerIndex,
                    unitReplacements.computeIfAbsent(
                            unit.getReference(),
                            unusedReference ->
                                    random.drawBoolean(mutationProbability / 4) ? mutateUnit(unit) : message));
            return;
        }
        if (random.drawBoolean(mutationProbability)) {
            PeerMessage original = random.nextBoolean() ? message : random.drawElement(recordedMessages);
            network.send(peerIndex, random.drawBoolean(0.8) ? mutateMessage(original) : original);
        }
        network.sendEncoded(peerIndex, message, encoded);
    }

    @Override
    public void broadcast(PeerMessage message) {
        IntStream.range(0, cluster.getCommittee().getValidatorCount())
                .filter(peer -> peer != ownIndex)
                .forEach(peer -> send(peer, message));
    }

    /** Changes any bytes, or adds a weak parent that does not exist. */
    private PeerMessage mutateUnit(Unit original) {
        SeededRandom random = context.random();
        Unit unit = random.nextBoolean()
                        && mutateMessage(new UnitMessage(List.of(), original)) instanceof UnitMessage mutated
                ? mutated.unit()
                : original;
        UnitHeader header = unit.getHeader();
        List<UnitReference> weakParents = header.weakParents();
        if (unit.equals(original) && header.round() > 2) {
            long lowestRound = Math.max(
                    1, header.round() - cluster.getCommittee().parameters().gcDepth());
            weakParents = List.of(new UnitReference(
                    header.strongParentCreators().nextClearBit(0),
                    random.nextBoolean() ? lowestRound : random.nextLong(lowestRound, header.round() - 1),
                    Digest.decode(random.drawBytes(Digest.SIZE_BYTES))));
        }
        UnitHeader mutatedHeader = new UnitHeader(
                ownIndex,
                header.round(),
                header.timestampMillis(),
                header.strongParentCreators(),
                header.controlHash(),
                weakParents,
                UnitPayload.computeDigest(unit.payload()),
                header.beaconShare());

        context.coverage().incrementCount("mutated_units");
        return new UnitMessage(
                List.of(),
                new Unit(SignedHeader.sign(cluster.getEpochSigningContext(), key, mutatedHeader), unit.payload()));
    }

    /** Returns message itself if the mutation does not decode. */
    private PeerMessage mutateMessage(PeerMessage message) {
        SeededRandom random = context.random();
        byte[] frame = message.encode().toByteArray();
        if (frame.length > MAX_MUTATED_FRAME_BYTES) {
            return message;
        }
        // Counters and lengths cluster at the start of a frame. Only the end of a StagedUnit is unsigned.
        int distance = (int) random.drawLogUniform(1, frame.length);
        int offset = message instanceof StagedUnit ? frame.length - distance : distance;
        switch (random.nextInt(3)) {
            case 0 -> frame[offset] = (byte) random.nextInt();
            case 1 -> frame[offset] = (byte) (frame[offset] + random.nextInt(-3, 4));
            default -> {
                int wordOffset = 1 + (offset - 1) / Long.BYTES * Long.BYTES;
                if (wordOffset + Long.BYTES <= frame.length) {
                    ByteBuffer.wrap(frame).putLong(wordOffset, EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)]);
                }
            }
        }
        try {
            PeerMessage mutated = PeerMessage.decode(Bytes.wrap(frame));
            context.coverage().incrementCount("mutated_messages");
            if (message instanceof StagedPayload || message instanceof StagedUnit || message instanceof PayloadVotes) {
                context.coverage().incrementCount("mutated_staging_messages");
            }
            return mutated;
        } catch (MalformedException exception) {
            return message;
        }
    }
}
