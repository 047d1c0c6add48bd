package org.nauset.consensus.ledger;

import java.util.ArrayList;
import java.util.List;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxHead;
import org.nauset.protocol.block.MerkleTree;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/** The inboxes' lengths and the key directory's digest after one block. Immutable, so that a worker can hash it. */
public final class InboxState {
    private final List<Integer> memberIndexes;
    /** By member index. */
    private final long[] endOrdinals;

    private final Digest directoryDigest;

    InboxState(List<Integer> memberIndexes, long[] endOrdinals, Digest directoryDigest) {
        this.memberIndexes = memberIndexes;
        this.endOrdinals = endOrdinals;
        this.directoryDigest = directoryDigest;
    }

    public Digest getDirectoryDigest() {
        return directoryDigest;
    }

    /** @param tree the tree over entries, which are those of the block */
    public Digest computeInboxRoot(List<Entry> entries, MerkleTree tree) {
        ByteWriter[] leafDigestsByMember = new ByteWriter[endOrdinals.length];
        for (int entryIndex = 0; entryIndex < entries.size(); entryIndex++) {
            List<Integer> recipients = entries.get(entryIndex).attributes().getRecipients();
            if (recipients.isEmpty()) {
                continue;
            }
            Digest leafDigest = tree.computeLeafDigest(entryIndex);
            for (int recipient : recipients) {
                if (leafDigestsByMember[recipient] == null) {
                    leafDigestsByMember[recipient] = new ByteWriter();
                }
                leafDigestsByMember[recipient].writeDigest(leafDigest);
            }
        }
        List<InboxHead> heads = new ArrayList<>(memberIndexes.size());
        for (int memberIndex : memberIndexes) {
            ByteWriter leafDigests = leafDigestsByMember[memberIndex];
            heads.add(new InboxHead(
                    memberIndex,
                    endOrdinals[memberIndex],
                    InboxHead.computeEntriesDigest(leafDigests == null ? Bytes.EMPTY : leafDigests.toBytes())));
        }
        return InboxHead.computeRoot(heads);
    }
}
