package org.nauset.validator.runtime;

import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PipelinedHeader;
import org.nauset.consensus.message.StagedUnit;
import org.nauset.consensus.message.UnitMessage;
import org.nauset.consensus.port.Clock;
import org.nauset.consensus.port.ForwardingPeerNetwork;
import org.nauset.consensus.port.PeerNetwork;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.validator.monitoring.LatencyHistograms;

/**
 * Splits the life of each own unit into stages by watching the core's output: creation to broadcast, broadcast to the
 * checkpoint share for its block, and that share to the checkpoint. Runs on the consensus thread.
 */
final class StageTimer extends ForwardingPeerNetwork {
    /** Units that are never ordered are forgotten after this many later ones. */
    private static final int MAX_TRACKED_UNITS = 1024;

    private final Clock clock;
    private final int validatorIndex;
    private final LatencyHistograms histograms;
    private final NavigableMap<Long, Long> broadcastMillisByRound = new TreeMap<>();
    private final NavigableMap<Long, Long> shareMillisByHeight = new TreeMap<>();

    StageTimer(PeerNetwork network, Clock clock, int validatorIndex, LatencyHistograms histograms) {
        super(network);
        this.clock = clock;
        this.validatorIndex = validatorIndex;
        this.histograms = histograms;
    }

    void handleCertifiedBlock(CertifiedBlock block) {
        Long shareMillis = shareMillisByHeight.get(block.getHeight());
        shareMillisByHeight.headMap(block.getHeight(), true).clear();
        if (shareMillis == null) {
            return;
        }
        histograms.checkpointDelay().record(clock.getMonotonicMillis() - shareMillis, TimeUnit.MILLISECONDS);
        for (BatchUnit unit : block.batch()) {
            Long broadcastMillis = unit.reference().creator() == validatorIndex
                    ? broadcastMillisByRound.remove(unit.reference().round())
                    : null;
            if (broadcastMillis != null) {
                histograms.orderingDelay().record(Math.max(0, shareMillis - broadcastMillis), TimeUnit.MILLISECONDS);
            }
        }
    }

    @Override
    public void broadcast(PeerMessage message) {
        network.broadcast(message);
        recordMessage(message);
    }

    private void recordMessage(PeerMessage message) {
        if (message instanceof CheckpointShare share) {
            shareMillisByHeight.put(share.height(), clock.getMonotonicMillis());
        } else if (message instanceof UnitMessage unitMessage) {
            recordBroadcast(unitMessage.unit().getHeader());
        } else if (message instanceof PipelinedHeader pipelined) {
            recordBroadcast(pipelined.header().getHeader());
        } else if (message instanceof StagedUnit staged) {
            recordBroadcast(staged.header().getHeader());
        }
    }

    /** The inherited method would copy the frame for each peer. */
    @Override
    public void multicast(BitSet peerIndexes, PeerMessage message) {
        network.multicast(peerIndexes, message);
        recordMessage(message);
    }

    private void recordBroadcast(UnitHeader header) {
        broadcastMillisByRound.put(header.round(), clock.getMonotonicMillis());
        broadcastMillisByRound.headMap(header.round() - MAX_TRACKED_UNITS).clear();
        // The wall clock can step backwards.
        histograms
                .unitBroadcast()
                .record(Math.max(0, clock.getWallMillis() - header.timestampMillis()), TimeUnit.MILLISECONDS);
    }
}
