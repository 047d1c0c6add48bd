package org.nauset.simulator.scripted;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.nauset.consensus.crypto.ValidatorKeys;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.simulator.network.NetworkEndpoint;

/** A validator without a core. It holds its keys and connections, and sends only what the test tells it to. */
final class ByzantinePeer implements NetworkEndpoint {
    final PeerNetwork network;
    private final ScriptedCluster cluster;
    private final int index;
    private final NavigableSet<UnitReference> receivedUnits = new TreeSet<>();
    private BiConsumer<Integer, PeerMessage> responder = (_, _) -> {};
    private long nextTimestampMillis;

    ByzantinePeer(ScriptedCluster cluster, int index) {
        this.cluster = cluster;
        this.index = index;
        network = cluster.simulation.getNetwork().createPort(index);
    }

    /** A unit's payload whose control record and frames may be malformed. */
    static Bytes encodePayload(Bytes record, List<Bytes> frames) {
        ByteWriter writer =
                WireFormat.V4.writePrefix(new ByteWriter()).writeLong(0).writeBytes(record);
        frames.forEach(writer::writeBytes);
        return writer.toBytes();
    }

    void setResponder(BiConsumer<Integer, PeerMessage> responder) {
        this.responder = responder;
    }

    /** Makes a unit that did not arrive on this peer's connections available as a parent, in place of any other variant. */
    void recordUnit(UnitMessage message) {
        UnitReference reference = message.unit().getReference();
        receivedUnits
                .subSet(
                        new UnitReference(reference.creator(), reference.round(), Digest.ZERO),
                        new UnitReference(reference.creator() + 1, reference.round(), Digest.ZERO))
                .clear();
        receivedUnits.add(reference);
    }

    /** Links every received unit of the round before. No two calls give the same digest. */
    UnitMessage signUnit(long round, Bytes payload) {
        return signUnit(
                round,
                receivedUnits.subSet(
                        new UnitReference(0, round - 1, Digest.ZERO), new UnitReference(0, round, Digest.ZERO)),
                payload);
    }

    UnitMessage signUnitWithInventedParents(long round, Bytes payload) {
        return signUnit(
                round,
                IntStream.range(0, cluster.keys.getGenesis().getValidatorCount())
                        .mapToObj(creator -> new UnitReference(creator, round - 1, new Digest(round, creator, 0, 0)))
                        .toList(),
                payload);
    }

    @Override
    public void handleMessage(int peerIndex, VerifiedMessage message) {
        if (message.getMessage() instanceof UnitMessage unit) {
            recordUnit(unit);
        } else if (message.getMessage() instanceof StagedUnit staged) {
            recordUnit(new UnitMessage(List.of(), new Unit(staged.header(), Bytes.EMPTY)));
        }
        responder.accept(peerIndex, message.getMessage());
    }

    @Override
    public void handlePeerConnected(int peerIndex) {}

    private UnitMessage signUnit(long round, Collection<UnitReference> parents, Bytes payload) {
        ValidatorKeys keys = cluster.keys.validatorKeys().get(index);
        SigningContext context = cluster.getSigningContext();
        BitSet creators = new BitSet();
        parents.forEach(parent -> creators.set(parent.creator()));
        List<Digest> digests = parents.stream().map(UnitReference::digest).toList();
        UnitHeader header = new UnitHeader(
                index,
                round,
                nextTimestampMillis++,
                creators,
                UnitHeader.computeControlHash(digests),
                List.of(),
                UnitPayload.computeDigest(payload),
                Bytes.wrap(keys.beaconShareKey().sign(UnitHeader.createBeaconMessage(context, round))));
        header.checkStructure(cluster.keys.clusterContext().getCommittee());
        return new UnitMessage(digests, new Unit(SignedHeader.sign(context, keys.validatorKey(), header), payload));
    }
}
