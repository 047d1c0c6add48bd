package org.nauset.lab.trace;

import com.google.common.primitives.Longs;
import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.PayloadVotes;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PipelinedHeader;
import org.nauset.consensus.message.PipelinedPayload;
import org.nauset.consensus.message.StagedPayload;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.CoreTracer;
import org.nauset.consensus.port.ForwardingPeerNetwork;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitReference;

/** Derives the events of one epoch's core from its ports. It runs on the consensus thread. */
final class EpochTracer implements CoreTracer {
    private static final int MAX_TALLY_COUNT = 128;

    private record Tally(BitSet voters, BitSet confirmers) {}

    private final TraceFile file;
    private final int ownIndex;
    private final int quorumSize;
    /** Of the own staged payloads. */
    private final NavigableMap<Long, Tally> talliesByRound = new TreeMap<>();

    EpochTracer(TraceFile file, int ownIndex, int quorumSize) {
        this.file = file;
        this.ownIndex = ownIndex;
        this.quorumSize = quorumSize;
    }

    CorePorts decoratePorts(CorePorts ports) {
        return new CorePorts(
                ports.clock(),
                ports.tasks(),
                decorateNetwork(ports.network()),
                ports.store(),
                ports.envelopes(),
                block -> {
                    recordBlock(block);
                    ports.blockListener().handleCertifiedBlock(block);
                },
                ports.parentOverride(),
                this);
    }

    /** @param decodedMillis when the event loop decoded message */
    void recordReceivedMessage(int peer, PeerMessage message, long decodedMillis) {
        long waitMillis = System.currentTimeMillis() - decodedMillis;
        UnitHeader header = findHeader(message);
        if (header != null) {
            int sizeBytes =
                    message instanceof UnitMessage unit ? unit.unit().payload().getLength() : 0;
            file.recordEventAt(
                    TraceEvent.UNIT_RECEIVED,
                    decodedMillis,
                    header.creator(),
                    header.round(),
                    peer,
                    sizeBytes,
                    waitMillis);
        }
        switch (message) {
            case StagedPayload staged ->
                file.recordEventAt(
                        TraceEvent.PAYLOAD_RECEIVED,
                        decodedMillis,
                        staged.creator(),
                        staged.round(),
                        peer,
                        staged.payload().getLength(),
                        waitMillis);
            case PipelinedPayload(Bytes payload) ->
                file.recordEventAt(
                        TraceEvent.PAYLOAD_RECEIVED, decodedMillis, peer, 0, peer, payload.getLength(), waitMillis);
            case PayloadVotes votes -> votes.votes().forEach(vote -> countVote(peer, vote));
            default -> {}
        }
    }

    @Override
    public void recordUnitStart(long round) {
        file.recordEvent(TraceEvent.UNIT_STARTED, round);
    }

    @Override
    public void recordOwnUnit(Unit unit) {
        UnitHeader header = unit.getHeader();
        file.recordEvent(
                TraceEvent.UNIT_SIGNED,
                Longs.concat(
                        new long[] {header.round(), unit.payload().getLength()},
                        header.strongParentCreators().toLongArray()));
    }

    @Override
    public void recordAdmission(UnitReference unit, int payloadBytes) {
        file.recordEvent(TraceEvent.UNIT_ADMITTED, unit.creator(), unit.round(), payloadBytes);
    }

    @Override
    public void recordLinkableUnit(UnitReference unit) {
        file.recordEvent(TraceEvent.UNIT_LINKABLE, unit.creator(), unit.round());
    }

    @Override
    public void recordDecision(long height) {
        file.recordEvent(TraceEvent.BATCH_DECIDED, height);
    }

    private void recordBlock(CertifiedBlock block) {
        file.recordEvent(
                TraceEvent.BLOCK_CERTIFIED, block.getHeight(), block.entries().size());
        block.batch().stream()
                .filter(unit -> unit.reference().creator() == ownIndex)
                .forEach(unit -> file.recordEvent(
                        TraceEvent.UNIT_CERTIFIED, unit.reference().round(), block.getHeight()));
    }

    private void recordBroadcast(PeerMessage message) {
        UnitHeader header = findHeader(message);
        if (header != null && header.creator() == ownIndex) {
            file.recordEvent(
                    TraceEvent.UNIT_SENT,
                    header.round(),
                    message instanceof StagedUnit unit ? unit.key().round() : 0);
        }
        switch (message) {
            case CheckpointShare share -> file.recordEvent(TraceEvent.SHARE_SENT, share.height());
            case PayloadVotes votes -> votes.votes().forEach(this::recordOwnVote);
            default -> recordPayloadCopy(message);
        }
    }

    private void recordPayloadCopy(PeerMessage message) {
        if (message instanceof StagedPayload staged
                && staged.creator() == ownIndex
                && (talliesByRound.isEmpty() || staged.round() > talliesByRound.lastKey())) {
            file.recordEvent(
                    TraceEvent.PAYLOAD_SENT, staged.round(), staged.payload().getLength());
            Tally tally = new Tally(new BitSet(), new BitSet());
            tally.voters().set(ownIndex);
            talliesByRound.put(staged.round(), tally);
            if (talliesByRound.size() > MAX_TALLY_COUNT) {
                talliesByRound.pollFirstEntry();
            }
        }
    }

    private void recordOwnVote(PayloadVotes.Vote vote) {
        if (!vote.hasFlag(PayloadVotes.UNIT)) {
            file.recordEvent(
                    TraceEvent.VOTE_SENT, vote.key().creator(), vote.key().round(), vote.flags());
            countVote(ownIndex, vote);
        }
    }

    private void countVote(int voter, PayloadVotes.Vote vote) {
        long round = vote.key().round();
        Tally tally =
                vote.key().creator() == ownIndex && !vote.hasFlag(PayloadVotes.UNIT) ? talliesByRound.get(round) : null;
        if (tally == null) {
            return;
        }
        if (tryCompleteQuorum(tally.voters(), voter)) {
            file.recordEvent(TraceEvent.PAYLOAD_HELD, round, voter);
        }
        if (vote.hasFlag(PayloadVotes.CONFIRMED) && tryCompleteQuorum(tally.confirmers(), voter)) {
            file.recordEvent(TraceEvent.PAYLOAD_CONFIRMED, round, voter);
        }
    }

    private boolean tryCompleteQuorum(BitSet voters, int voter) {
        boolean isNew = !voters.get(voter);
        voters.set(voter);
        return isNew && voters.cardinality() == quorumSize;
    }

    private static @Nullable UnitHeader findHeader(PeerMessage message) {
        return switch (message) {
            case UnitMessage unit -> unit.unit().getHeader();
            case StagedUnit unit -> unit.header().getHeader();
            case PipelinedHeader unit -> unit.header().getHeader();
            default -> null;
        };
    }

    private PeerNetwork decorateNetwork(PeerNetwork port) {
        return new ForwardingPeerNetwork(port) {
            @Override
            public void sendEncoded(int peerIndex, PeerMessage message, Bytes encoded) {
                recordPayloadCopy(message);
                super.sendEncoded(peerIndex, message, encoded);
            }

            @Override
            public void broadcast(PeerMessage message) {
                recordBroadcast(message);
                super.broadcast(message);
            }
        };
    }
}
