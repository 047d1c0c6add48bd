package org.nauset.simulator.cluster;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.BlockRequest;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.consensus.message.SnapshotRequest;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.ForwardingPeerNetwork;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.simulator.adversary.PeerMessages;
import org.nauset.simulator.engine.SimulationContext;

/**
 * Makes a liar feed the rules by which its peers decide not to fetch. It answers downloads slowly and with nothing, misstates
 * its height, and keeps units pending whose parents never resolve. Later it withholds its shares, and then its units.
 */
final class FetchLiarNetwork extends ForwardingPeerNetwork {
    private static final long TICK_MICROS = 100_000;
    private static final long SLOW_REPLY_MICROS = 1_400_000;
    private static final int CHUNK_BYTES = 8192;
    /** Shorter than a pending unit's lifetime, so one is always pending. */
    private static final long UNIT_ROTATION_MICROS = 3_000_000;

    private static final int UNRESOLVABLE_UNIT_COUNT = 5;
    private static final int LOW_CLAIM_BLOCKS = 12;
    private static final int HIGH_CLAIM_BLOCKS = 10;

    private record SlowReply(long dueMicros, PeerMessage denial) {}

    private final SimulationContext context;
    private final ClusterContext cluster;
    private final SigningKey key;
    private final int ownIndex;
    private final FetchLies lies;
    private final long[] peerHeights;
    private final Map<Integer, SlowReply> slowReplies = new TreeMap<>();
    /** By round, the creators of the received units. */
    private final NavigableMap<Long, BitSet> creatorsByRound = new TreeMap<>();

    private final List<UnitMessage> unresolvableUnits = new ArrayList<>();
    private long sentRound;
    private long nextTickMicros;

    FetchLiarNetwork(
            PeerNetwork network,
            SimulationContext context,
            ClusterContext cluster,
            SigningKey key,
            int ownIndex,
            FetchLies lies) {
        super(network);
        this.context = context;
        this.cluster = cluster;
        this.key = key;
        this.ownIndex = ownIndex;
        this.lies = lies;
        peerHeights = new long[cluster.getValidatorCount()];
    }

    void observeMessage(int peerIndex, PeerMessage message) {
        long dueMicros = context.getNowMicros() + SLOW_REPLY_MICROS;
        SignedHeader unit = PeerMessages.findUnitHeader(message);
        if (unit != null) {
            creatorsByRound
                    .computeIfAbsent(unit.getHeader().round(), _ -> new BitSet())
                    .set(unit.getHeader().creator());
        }
        switch (message) {
            case PeerStatus status -> peerHeights[peerIndex] = status.certifiedHeight();
            case BlockRequest request ->
                slowReplies.put(peerIndex, new SlowReply(dueMicros, new BlockReply(request.requestId(), List.of())));
            case SnapshotRequest request ->
                slowReplies.put(
                        peerIndex, new SlowReply(dueMicros, new SnapshotReply(request.requestId(), null, Bytes.EMPTY)));
            default -> {}
        }
    }

    /** The core's own steps are frequent enough. */
    void runStep() {
        if (context.getNowMicros() >= nextTickMicros) {
            nextTickMicros = context.getNowMicros() + TICK_MICROS;
            slowReplies.forEach((peer, reply) -> network.send(
                    peer,
                    context.getNowMicros() < reply.dueMicros()
                            ? new SnapshotReply(0, null, Bytes.wrap(new byte[CHUNK_BYTES]))
                            : reply.denial()));
            slowReplies.values().removeIf(reply -> context.getNowMicros() >= reply.dueMicros());
            if (!unresolvableUnits.isEmpty()) {
                context.coverage().incrementCount("unresolvable_units");
                network.broadcast(unresolvableUnits.get(
                        Math.floorMod(context.getNowMicros() / UNIT_ROTATION_MICROS, unresolvableUnits.size())));
            }
        }
    }

    @Override
    public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
        long nowMicros = context.getNowMicros();
        boolean isWithheld = message instanceof BlockReply
                || message instanceof SnapshotReply
                || (message instanceof CheckpointShare && nowMicros >= lies.shareEndMicros())
                || (PeerMessages.findCreator(message) >= 0 && nowMicros >= lies.unitEndMicros());
        if (message instanceof PeerStatus status) {
            int offset = nowMicros < lies.shareEndMicros() ? HIGH_CLAIM_BLOCKS : -LOW_CLAIM_BLOCKS;
            network.send(
                    peerIndex,
                    new PeerStatus(
                            Math.clamp(peerHeights[peerIndex] + offset, 1, ByteReader.MAX_COUNTER),
                            0,
                            ByteReader.MAX_COUNTER,
                            status.recipientRound(),
                            status.knownForkers()));
        } else if (!isWithheld) {
            network.sendEncoded(peerIndex, message, encoded);
        }
    }

    @Override
    public void broadcast(PeerMessage message) {
        SignedHeader unit = PeerMessages.findUnitHeader(message);
        if (unit != null && context.getNowMicros() < lies.shareEndMicros()) {
            signSkippedRounds(unit.getHeader().round());
        }
        Bytes encoded = message.encode();
        IntStream.range(0, peerHeights.length)
                .filter(peer -> peer != ownIndex)
                .forEach(peer -> sendEncoded(peer, message, encoded));
    }

    /** A unit of a round that the core has skipped is no fork. Every slot that it links is filled, but its hash matches none. */
    private void signSkippedRounds(long round) {
        if (sentRound > 0 && round > sentRound) {
            creatorsByRound.subMap(sentRound, round - 1).forEach((parentRound, creators) -> {
                if (creators.cardinality() >= cluster.getCommittee().getQuorumSize()) {
                    unresolvableUnits.add(signUnit(parentRound + 1, (BitSet) creators.clone()));
                }
            });
            unresolvableUnits
                    .subList(0, Math.max(0, unresolvableUnits.size() - UNRESOLVABLE_UNIT_COUNT))
                    .clear();
        }
        sentRound = Math.max(sentRound, round);
        creatorsByRound.headMap(sentRound).clear();
    }

    private UnitMessage signUnit(long round, BitSet parentCreators) {
        UnitHeader header = new UnitHeader(
                ownIndex,
                round,
                0,
                parentCreators,
                Digest.ZERO,
                List.of(),
                UnitPayload.computeDigest(Bytes.EMPTY),
                Bytes.wrap(new byte[Checkpoint.SIGNATURE_BYTES]));
        return new UnitMessage(
                List.of(), new Unit(SignedHeader.sign(cluster.getEpochSigningContext(), key, header), Bytes.EMPTY));
    }
}
