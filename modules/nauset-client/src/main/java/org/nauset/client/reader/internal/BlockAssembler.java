package org.nauset.client.reader.internal;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.client.reader.EntryBlock;
import org.nauset.client.receipt.ReceiptVerifier;
import org.nauset.protocol.api.ApiMessages;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.grpc.EntryChunk;

/** Collects the chunks of one stream into consecutive blocks, without decoding or hashing their entries. */
final class BlockAssembler {
    record EncodedBlock(Checkpoint checkpoint, ByteString entries) {
        /** @throws MalformedException if the checkpoint is forged, or the entries differ from it */
        EntryBlock verifyBlock(ReceiptVerifier verifier) {
            verifier.verifyCheckpoint(checkpoint);
            BlockHeader header = checkpoint.header();
            List<Entry> decoded = ApiMessages.decodeEntries(
                    EntryChunk.newBuilder().setEntries(entries).build(), header.firstPosition());
            CertifiedBlock.verifyEntries(header, decoded);
            return new EntryBlock(checkpoint, Collections.unmodifiableList(decoded));
        }
    }

    private long nextPosition;
    private @Nullable Checkpoint checkpoint;
    private ByteString entries = ByteString.EMPTY;

    BlockAssembler(long fromPosition) {
        nextPosition = fromPosition;
    }

    /**
     * Returns the block that chunk completes, or null.
     *
     * @throws MalformedException if the chunk is invalid, or its block does not hold the next position
     */
    @Nullable
    EncodedBlock addChunk(EntryChunk chunk) {
        if (chunk.getCheckpoint().isEmpty() == (checkpoint == null)) {
            throw new MalformedException("expected a checkpoint in exactly the first chunk of each block");
        }
        Checkpoint current = checkpoint != null ? checkpoint : ApiMessages.decodeCheckpoint(chunk.getCheckpoint());
        BlockHeader header = current.header();
        if (header.entryCount() == 0) {
            return null;
        }
        MalformedException.checkRange(
                "nextPosition", nextPosition, header.firstPosition(), header.getEndPosition() - 1);
        checkpoint = current;
        entries = entries.concat(chunk.getEntries());
        if (entries.size() < header.computeEntriesBytes()) {
            return null;
        }
        EncodedBlock block = new EncodedBlock(current, entries);
        checkpoint = null;
        entries = ByteString.EMPTY;
        nextPosition = header.getEndPosition();
        return block;
    }

    /** The unverified checkpoint of the incomplete block, or null. */
    @Nullable
    Checkpoint getCheckpoint() {
        return checkpoint;
    }
}
