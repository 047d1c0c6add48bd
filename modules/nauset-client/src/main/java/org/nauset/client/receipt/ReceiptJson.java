package org.nauset.client.receipt;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Checkpoint;
import org.nauset.protocol.block.EntryLeaf;
import org.nauset.protocol.block.Receipt;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.file.JsonDocuments;
import org.nauset.protocol.genesis.Member;

/** A receipt as one line of JSON. Verification covers every field. */
public final class ReceiptJson {
    /** A line with the longest Merkle path has under 3,000 characters. */
    public static final int MAX_LINE_LENGTH = 8192;

    /** The leaf's fields, two of the header's for display, and the proof. */
    record ReceiptLine(
            long position,
            EntryKind kind,
            Bytes gateway,
            long sequence,
            int member,
            long ordinal,
            Bytes payloadDigest,
            @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Object> attributes,
            long height,
            long timestamp,
            Bytes merklePath,
            Bytes checkpoint) {}

    private ReceiptJson() {}

    public static String formatReceipt(Receipt receipt) {
        return JsonDocuments.formatDocument(createDocument(receipt), false);
    }

    /** What {@link JsonDocuments} writes as the receipt's line, also inside another document. */
    public static Object createDocument(Receipt receipt) {
        EntryLeaf leaf = receipt.leaf();
        BlockHeader header = receipt.checkpoint().header();
        return new ReceiptLine(
                leaf.position(),
                leaf.kind(),
                leaf.clientId().toBytes(),
                leaf.sequence(),
                leaf.memberIndex(),
                leaf.ordinal(),
                leaf.payloadDigest().toBytes(),
                AttributeFields.formatAttributes(leaf.attributes()),
                header.height(),
                header.timestampMillis(),
                receipt.merklePath(),
                receipt.checkpoint().encode());
    }

    /** @throws MalformedException with the reason, unless text is a valid receipt of the verifier's cluster */
    public static Receipt verifyLine(String text, ReceiptVerifier verifier) {
        MalformedException.checkRange("lineLength", text.length(), 1, MAX_LINE_LENGTH);
        ReceiptLine line;
        try {
            line = JsonDocuments.parseDocument(text, ReceiptLine.class, Map.of("attributes", Map.of()));
        } catch (IllegalArgumentException exception) {
            throw new MalformedException(String.valueOf(exception.getMessage()));
        }
        Checkpoint checkpoint = ByteReader.decode(line.checkpoint(), Checkpoint::read);
        BlockHeader header = checkpoint.header();
        MalformedException.checkRange("height", line.height(), header.height(), header.height());
        MalformedException.checkRange(
                "timestamp", line.timestamp(), header.timestampMillis(), header.timestampMillis());
        MalformedException.checkRange("member", line.member(), 0, Member.MAX_MEMBER_COUNT - 1L);
        EntryLeaf leaf = new EntryLeaf(
                header.format(),
                line.position(),
                line.kind(),
                line.member(),
                Digest.decode(line.gateway()),
                line.ordinal(),
                line.sequence(),
                Digest.decode(line.payloadDigest()),
                AttributeFields.parseAttributes(line.attributes()));
        Receipt receipt = new Receipt(leaf, line.merklePath(), checkpoint);
        verifier.verifyReceipt(receipt);
        return receipt;
    }
}
