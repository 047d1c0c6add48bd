package org.nauset.protocol.api;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.EntryChunk;
import org.nauset.protocol.grpc.EnvelopeResult;
import org.nauset.protocol.grpc.LeafProof;
import org.nauset.protocol.grpc.ReceiptBatch;

/** Converts between protocol types and gRPC messages. Decoding verifies no signature or Merkle path. */
public final class ApiMessages {
    /** Senders split messages at this size, which bounds how long one message occupies a connection. */
    public static final int TARGET_MESSAGE_BYTES = 1 << 20;
    /** The receivers' limit: the largest envelope or entry that any genesis allows, plus a checkpoint and framing. */
    public static final int MAX_MESSAGE_BYTES = ProtocolParameters.UNIT_BYTES_LIMIT + 1024;
    /** Bounds the signature checks that one request causes to about 50 ms. */
    public static final int MAX_REQUEST_ENVELOPES = 1024;
    /** A leaf and the longest path take under 1,200 bytes, so a batch is about TARGET_MESSAGE_BYTES at most. */
    public static final int MAX_BATCH_RECEIPTS = 1024;
    /** The shortest interval of a client's HTTP/2 pings that validators permit. */
    public static final int KEEPALIVE_SECONDS = 30;

    private ApiMessages() {}

    /** Shares the array, which is safe because both types are immutable. */
    public static ByteString toByteString(Bytes bytes) {
        return UnsafeByteOperations.unsafeWrap(bytes.getArray(), bytes.getOffset(), bytes.getLength());
    }

    /** Returns what encoder writes. */
    public static ByteString encodeValue(Consumer<ByteWriter> encoder) {
        ByteWriter writer = new ByteWriter();
        encoder.accept(writer);
        return toByteString(writer.toBytes());
    }

    /** Copies into an array of its own. */
    public static Bytes toBytes(ByteString bytes) {
        return Bytes.wrap(bytes.toByteArray());
    }

    /** @throws MalformedException if encoded is not exactly one checkpoint */
    public static Checkpoint decodeCheckpoint(ByteString encoded) {
        return ByteReader.decode(toBytes(encoded), Checkpoint::read);
    }

    public static EnvelopeResult createAcceptance(Envelope envelope) {
        return describeEnvelope(envelope)
                .setDisposition(EnvelopeResult.Disposition.ACCEPTED)
                .build();
    }

    /** @param disposition REFUSED or SKIPPED */
    public static EnvelopeResult createRejection(
            Envelope envelope, EnvelopeResult.Disposition disposition, ApiError error) {
        return describeEnvelope(envelope)
                .setDisposition(disposition)
                .setError(error)
                .build();
    }

    /** @param receipts 1 to MAX_BATCH_RECEIPTS receipts of one block */
    public static ReceiptBatch encodeReceipts(List<Receipt> receipts) {
        ReceiptBatch.Builder batch = ReceiptBatch.newBuilder()
                .setCheckpoint(toByteString(receipts.get(0).checkpoint().encode()));
        for (Receipt receipt : receipts) {
            batch.addProofs(encodeProof(receipt.leaf().encode(), receipt.merklePath()));
        }
        return batch.build();
    }

    public static LeafProof encodeProof(Bytes encodedLeaf, Bytes merklePath) {
        return LeafProof.newBuilder()
                .setLeaf(toByteString(encodedLeaf))
                .setMerklePath(toByteString(merklePath))
                .build();
    }

    /**
     * Returns at least one receipt; all share one checkpoint.
     *
     * @throws MalformedException if the batch is empty, too large or not canonical
     */
    public static List<Receipt> decodeReceipts(ReceiptBatch batch) {
        MalformedException.checkRange("receiptCount", batch.getProofsCount(), 1, MAX_BATCH_RECEIPTS);
        Checkpoint checkpoint = decodeCheckpoint(batch.getCheckpoint());
        List<Receipt> receipts = new ArrayList<>(batch.getProofsCount());
        for (LeafProof proof : batch.getProofsList()) {
            EntryLeaf leaf = ByteReader.decode(toBytes(proof.getLeaf()), EntryLeaf::read);
            receipts.add(new Receipt(leaf, toBytes(proof.getMerklePath()), checkpoint));
        }
        return receipts;
    }

    /** The end, exclusive, of the chunk that starts at firstIndex. It holds at least one entry if any remains. */
    public static int findChunkEnd(CertifiedBlock block, int firstIndex) {
        return findChunkEnd(block.entries(), firstIndex);
    }

    static int findChunkEnd(List<Entry> entries, int firstIndex) {
        int endIndex = firstIndex;
        for (long sizeBytes = 0; endIndex < entries.size(); endIndex++) {
            sizeBytes += entries.get(endIndex).getEncodedBytes();
            if (sizeBytes > TARGET_MESSAGE_BYTES && endIndex > firstIndex) {
                break;
            }
        }
        return endIndex;
    }

    /** Encodes the entries from firstIndex to endIndex, exclusive; the chunk at index 0 carries the checkpoint. */
    public static EntryChunk encodeChunk(CertifiedBlock block, int firstIndex, int endIndex) {
        EntryChunk.Builder chunk =
                EntryChunk.newBuilder().setEntries(encodeEntries(block.entries().subList(firstIndex, endIndex)));
        if (firstIndex == 0) {
            chunk.setCheckpoint(toByteString(block.checkpoint().encode()));
        }
        return chunk.build();
    }

    /** @throws MalformedException unless the chunk holds whole entries */
    public static List<Entry> decodeEntries(EntryChunk chunk, long firstPosition) {
        ByteReader reader = new ByteReader(toBytes(chunk.getEntries()));
        List<Entry> entries = new ArrayList<>();
        while (reader.getRemainingBytes() > 0) {
            entries.add(Entry.read(reader, firstPosition + entries.size()));
        }
        return entries;
    }

    static ByteString encodeEntries(List<Entry> entries) {
        ByteWriter writer =
                new ByteWriter(entries.stream().mapToInt(Entry::getEncodedBytes).sum());
        entries.forEach(entry -> entry.write(writer));
        return toByteString(writer.toBytes());
    }

    private static EnvelopeResult.Builder describeEnvelope(Envelope envelope) {
        return EnvelopeResult.newBuilder()
                .setKind(envelope.getKind().getCode())
                .setClientId(toByteString(envelope.getClientId().toBytes()))
                .setFirstSequence(envelope.getFirstSequence())
                .setPayloadCount(envelope.getPayloads().size());
    }
}
