package org.nauset.protocol.api;

import java.util.List;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.InboxHead;
import org.nauset.protocol.block.InboxProof;
import org.nauset.protocol.block.InboxSlice;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.encoding.WireFormat;
import org.nauset.protocol.envelope.KeyPublication;
import org.nauset.protocol.grpc.DirectoryPage;
import org.nauset.protocol.grpc.InboxChunk;
import org.nauset.protocol.grpc.InboxHeadProof;
import org.nauset.protocol.grpc.InboxStatus;

/** Converts between inboxes or the key directory and gRPC messages. {@link InboxAssembler} decodes chunks. */
public final class InboxMessages {
    /** Bounds the fields of a chunk, which {@link MessageParser} counts. */
    public static final int MAX_CHUNK_ENTRIES = 512;

    /** Just below {@link ApiMessages#TARGET_MESSAGE_BYTES}. */
    public static final int MAX_PAGE_PUBLICATIONS = 29_000;

    private InboxMessages() {}

    public static InboxHeadProof encodeProof(InboxProof proof) {
        InboxHeadProof.Builder message = InboxHeadProof.newBuilder()
                .setCheckpoint(ApiMessages.toByteString(proof.checkpoint().encode()));
        if (proof.checkpoint().header().format() != WireFormat.V1) {
            message.setEndOrdinal(proof.head().endOrdinal())
                    .setEntriesDigest(ApiMessages.toByteString(
                            proof.head().entriesDigest().toBytes()))
                    .setHeadIndex(proof.headIndex())
                    .setHeadCount(proof.headCount())
                    .setMerklePath(ApiMessages.toByteString(proof.merklePath()));
        }
        return message.build();
    }

    /**
     * Does not check the checkpoint's signature.
     *
     * @throws MalformedException unless the message's header certifies it as the head of memberIndex
     */
    public static InboxProof decodeProof(InboxHeadProof message, int memberIndex) {
        Checkpoint checkpoint = ApiMessages.decodeCheckpoint(message.getCheckpoint());
        InboxProof proof = new InboxProof(
                checkpoint,
                new InboxHead(
                        memberIndex,
                        MalformedException.checkRange("endOrdinal", message.getEndOrdinal(), 0, ByteReader.MAX_COUNTER),
                        checkpoint.header().format() == WireFormat.V1
                                ? Digest.ZERO
                                : Digest.decode(ApiMessages.toBytes(message.getEntriesDigest()))),
                message.getHeadIndex(),
                message.getHeadCount(),
                ApiMessages.toBytes(message.getMerklePath()));
        proof.verifyPath();
        return proof;
    }

    /** Encodes at least one entry from firstIndex on. The chunk at index 0 carries the head. */
    public static InboxChunk encodeChunk(InboxSlice slice, int firstIndex) {
        List<Entry> remaining =
                slice.entries().subList(firstIndex, Math.min(slice.entries().size(), firstIndex + MAX_CHUNK_ENTRIES));
        List<Entry> entries = remaining.subList(0, ApiMessages.findChunkEnd(remaining, 0));
        InboxChunk.Builder chunk = InboxChunk.newBuilder().setEntries(ApiMessages.encodeEntries(entries));
        entries.forEach(entry -> chunk.addEntryIndexes(
                (int) (entry.position() - slice.getHeader().firstPosition())));
        if (firstIndex == 0) {
            chunk.setHead(encodeProof(slice.proof()))
                    .setEntryCount(slice.entries().size());
        }
        return chunk.build();
    }

    public static InboxStatus encodeStatus(InboxProof newest, long knownHeight) {
        InboxStatus.Builder status =
                InboxStatus.newBuilder().setEndOrdinal(newest.head().endOrdinal());
        if (newest.checkpoint().header().height() > knownHeight) {
            status.setHead(encodeProof(newest));
        }
        return status.build();
    }

    /** @param directory every publication up to the checkpoint */
    public static DirectoryPage encodeDirectoryPage(
            Checkpoint checkpoint, List<KeyPublication> directory, int knownVersion) {
        int firstIndex = (int) Math.min(directory.size(), Integer.toUnsignedLong(knownVersion));
        List<KeyPublication> page =
                directory.subList(firstIndex, Math.min(directory.size(), firstIndex + MAX_PAGE_PUBLICATIONS));
        return DirectoryPage.newBuilder()
                .setCheckpoint(ApiMessages.toByteString(checkpoint.encode()))
                .setVersion(directory.size())
                .setPublications(
                        ApiMessages.encodeValue(writer -> page.forEach(publication -> publication.write(writer))))
                .build();
    }
}
