package org.nauset.simulator.adversary;

import java.util.BitSet;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.nauset.consensus.message.BlockReply;
import org.nauset.consensus.message.FetchReply;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.message.RecoveryReply;
import org.nauset.consensus.message.SnapshotReply;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxLengths;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.encoding.Bytes;

/** Claims false heights, and answers synchronizing and recovering peers with altered data or not at all. */
final class FalseResponseBehavior implements ByzantineBehavior {
    private static final long HEIGHT_EXCESS = 1_000_000;

    private final AdversaryContext context;

    FalseResponseBehavior(AdversaryContext context) {
        this.context = context;
    }

    @Override
    public void sendMessage(int peer, PeerMessage message, MessageSender sender) {
        boolean isReply =
                message instanceof BlockReply || message instanceof SnapshotReply || message instanceof FetchReply;
        if (context.isColluder(peer)) {
            sender.sendMessage(peer, message);
        } else if (!isReply || context.random().nextInt(4) != 0) {
            sender.sendMessage(peer, falsifyMessage(message));
        }
    }

    private PeerMessage falsifyMessage(PeerMessage message) {
        Random random = context.random();
        return switch (message) {
            case PeerStatus status ->
                new PeerStatus(
                        status.certifiedHeight() + random.nextLong(HEIGHT_EXCESS),
                        status.snapshotHeight() + random.nextLong(HEIGHT_EXCESS),
                        1,
                        0,
                        new BitSet());
            case BlockReply reply ->
                new BlockReply(
                        reply.requestId(),
                        reply.parts().stream().map(this::falsifyPart).toList());
            case SnapshotReply reply
            when !reply.chunk().isEmpty() ->
                new SnapshotReply(reply.requestId(), reply.checkpoint(), context.flipBit(reply.chunk()));
            case FetchReply reply ->
                new FetchReply(reply.anchor(), reply.strongParentDigests().reversed());
            case RecoveryReply reply ->
                new RecoveryReply(
                        reply.nonce(),
                        random.nextBoolean()
                                ? null
                                : context.signUnitWithInventedParents(
                                                HEIGHT_EXCESS + random.nextLong(1L << 40), Bytes.EMPTY)
                                        .unit()
                                        .signedHeader(),
                        null);
            default -> message;
        };
    }

    /** Alters the inbox lengths or the entries under the real checkpoint, or makes a matching header that has no valid signature. */
    private BlockReply.Part falsifyPart(BlockReply.Part part) {
        InboxLengths lengths = part.inboxLengths();
        if (lengths.getHeadCount() > 0 && part.checkpoint().header().height() % 3 == 0) {
            InboxLengths raisedLengths = InboxLengths.create(
                    IntStream.range(0, lengths.getHeadCount())
                            .mapToObj(lengths::getMemberIndex)
                            .toList(),
                    memberIndex -> lengths.getEndOrdinal(lengths.findHeadIndex(memberIndex)) + 1);
            return new BlockReply.Part(
                    part.checkpoint(), part.batch(), part.records(), raisedLengths, 0, part.entries());
        }
        List<Entry> entries = part.entries().stream()
                .map(entry -> new Entry(
                        entry.format(),
                        entry.position(),
                        entry.kind(),
                        entry.memberIndex(),
                        entry.clientId(),
                        entry.ordinal(),
                        entry.sequence() + 1,
                        entry.payload(),
                        entry.attributes()))
                .toList();
        if (context.random().nextBoolean()) {
            return new BlockReply.Part(
                    part.checkpoint(),
                    entries.isEmpty() ? List.of() : part.batch(),
                    List.of(),
                    part.inboxLengths(),
                    part.firstEntryIndex(),
                    entries);
        }
        BlockHeader real = part.checkpoint().header();
        BlockHeader header = new BlockHeader(
                real.format(),
                real.height(),
                real.previousDigest(),
                real.firstPosition(),
                entries.size(),
                real.payloadBytes(),
                new MerkleTree(entries).getRoot(),
                real.batchDigest(),
                real.timestampMillis() + 1,
                real.snapshotDigest(),
                real.snapshotBytes(),
                real.inboxRoot(),
                real.directoryDigest());
        return new BlockReply.Part(
                new Checkpoint(header, part.checkpoint().signature()),
                part.batch(),
                List.of(),
                part.inboxLengths(),
                0,
                entries);
    }
}
