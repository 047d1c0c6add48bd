package org.nauset.consensus.block;

import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.SlotTable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.context.PeerOutbox;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.message.CheckpointShare;
import org.nauset.consensus.port.CorePorts;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.consensus.threshold.ShareCombiner;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/** Signs each header built here, and collects the peers' shares over it until they form its checkpoint. */
final class CheckpointExchange {
    /** A share that is unanswered for this long is sent again. */
    private static final long REPEAT_DELAY_MILLIS = 1000;

    private static final int MAX_REPEATED_SHARES = 32;

    /** A block built here and not yet applied as certified. */
    static final class OpenBlock {
        final BlockDraft draft;
        final BlockHeader header;
        private final CheckpointShare ownShare;
        private final long builtMillis;
        private final ShareCombiner.Collector collector;

        @Nullable
        Bytes signature;

        private OpenBlock(BlockDraft draft, BlockHeader header, CheckpointExchange exchange) {
            this.draft = draft;
            this.header = header;
            ownShare = exchange.sendShare(header);
            byte[] message = Checkpoint.createMessage(exchange.cluster.getSigningContext(), ownShare.headerDigest());
            builtMillis = exchange.ports.clock().getMonotonicMillis();
            collector = exchange.combiner.createCollector(message, combined -> signature = combined);
        }

        private void addShare(int signer, CheckpointShare share) {
            if (share.headerDigest().equals(ownShare.headerDigest())) {
                collector.addShare(signer, share.share(), share.hint());
            }
        }
    }

    private record EarlyShare(int signer, CheckpointShare share) {}

    private final CoreContext context;
    private final ClusterContext cluster;
    private final CoreSettings settings;
    private final PeerOutbox outbox;
    private final CorePorts ports;
    private final ShareCombiner combiner;
    private final NavigableMap<Long, OpenBlock> openBlocks = new TreeMap<>();
    /** Each peer's first share for a height not yet built here. */
    private final SlotTable<EarlyShare> earlyShares;

    CheckpointExchange(CoreContext context, BitSet shareOffenders) {
        this.context = context;
        cluster = context.cluster();
        settings = context.settings();
        outbox = context.outbox();
        ports = context.ports();
        combiner = new ShareCombiner(
                cluster.getCheckpointThresholdKey(), cluster.getSchemes(), ports.tasks(), shareOffenders);
        earlyShares = new SlotTable<>(cluster.getValidatorCount());
    }

    void signHeader(BlockDraft draft, BlockHeader header) {
        OpenBlock block = new OpenBlock(draft, header, this);
        openBlocks.put(header.height(), block);
        block.addShare(settings.validatorIndex(), block.ownShare);
        earlyShares.removeBelow(header.height() + 1).forEach(early -> block.addShare(early.signer(), early.share()));
    }

    /** Signs a header that was built here or is already certified, and broadcasts the share. */
    CheckpointShare sendShare(BlockHeader header) {
        Digest digest = header.computeDigest();
        byte[] signature =
                context.keys().checkpointShareKey().sign(Checkpoint.createMessage(cluster.getSigningContext(), digest));
        CheckpointShare share = new CheckpointShare(header.height(), digest, Bytes.wrap(signature));
        if (cluster.getCommittee().getRules().hasShareHints()) {
            share = share.withHint(Bytes.wrap(cluster.getSchemes().computeShareHint(signature)));
        }
        outbox.broadcastWithin(settings.tuning().checkpointShareDelayMillis(), share);
        return share;
    }

    /** The caller bounds the share's height. */
    void handleShare(int peer, CheckpointShare share) {
        OpenBlock block = openBlocks.get(share.height());
        if (block != null) {
            block.addShare(peer, share);
        } else if (earlyShares.findFirst(share.height(), peer) == null) {
            earlyShares.addValue(share.height(), peer, new EarlyShare(peer, share));
        }
    }

    /** Sends the own shares that a peer at peerHeight may have lost. A block certified here reaches it by synchronization. */
    void repeatShares(int peer, long peerHeight, boolean isNewConnection) {
        long latestMillis = ports.clock().getMonotonicMillis() - (isNewConnection ? 0 : REPEAT_DELAY_MILLIS);
        openBlocks.tailMap(peerHeight, false).values().stream()
                .limit(MAX_REPEATED_SHARES)
                .filter(block -> block.builtMillis <= latestMillis)
                .forEach(block -> ports.network().send(peer, block.ownShare));
    }

    @Nullable
    OpenBlock findBlock(long height) {
        return openBlocks.get(height);
    }

    void pruneCertified(long certifiedHeight) {
        openBlocks.headMap(certifiedHeight, true).clear();
        earlyShares.removeBelow(certifiedHeight + 1);
    }
}
