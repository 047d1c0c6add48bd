package org.nauset.protocol.block;

import com.google.common.collect.Iterables;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;

/**
 * One member's head, with its path to a checkpoint. The head's digest covers the member index, so headIndex and headCount need no
 * trust: they only give the sides of the siblings in merklePath.
 *
 * <p>A header of {@link WireFormat#V1} precedes all inboxes. It proves the empty head, without a path.
 */
public record InboxProof(Checkpoint checkpoint, InboxHead head, int headIndex, int headCount, Bytes merklePath) {
    /**
     * Returns null if the block has inboxes, but none for the member.
     *
     * @param heads all heads of the checkpoint's block
     */
    public static @Nullable InboxProof create(Checkpoint checkpoint, List<InboxHead> heads, int memberIndex) {
        if (checkpoint.header().format() == WireFormat.V1) {
            return new InboxProof(checkpoint, new InboxHead(memberIndex, 0, Digest.ZERO), 0, 0, Bytes.EMPTY);
        }
        int headIndex = Iterables.indexOf(heads, head -> head.memberIndex() == memberIndex);
        return headIndex < 0
                ? null
                : new InboxProof(
                        checkpoint,
                        heads.get(headIndex),
                        headIndex,
                        heads.size(),
                        InboxHead.buildTree(heads).getPath(headIndex));
    }

    /**
     * Does not check the checkpoint's signature.
     *
     * @throws MalformedException unless the header certifies the head
     */
    public void verifyPath() {
        BlockHeader header = checkpoint.header();
        boolean isValid = header.format() == WireFormat.V1
                ? equals(create(checkpoint, List.of(), head.memberIndex()))
                : MerkleTree.computeRoot(head.computeDigest(), headIndex, headCount, merklePath)
                        .equals(header.inboxRoot());
        if (!isValid) {
            throw new MalformedException("the inbox head of memberIndex=" + head.memberIndex() + " at height="
                    + header.height() + " differs from its checkpoint");
        }
    }
}
