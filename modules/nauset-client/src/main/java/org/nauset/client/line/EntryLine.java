package org.nauset.client.line;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Map;
import org.nauset.client.receipt.AttributeFields;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.EntryKind;

/** One entry of the order. A sealed payload stays ciphertext. */
@SuppressWarnings("ArrayRecordComponent") // A line is only written.
public record EntryLine(
        long position,
        EntryKind kind,
        int member,
        Bytes gateway,
        long sequence,
        long ordinal,
        long height,
        long timestamp,
        @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, Object> attributes,
        byte[] payloadBase64)
        implements Line {

    public static EntryLine fromEntry(Entry entry, BlockHeader header) {
        return new EntryLine(
                entry.position(),
                entry.kind(),
                entry.memberIndex(),
                entry.clientId().toBytes(),
                entry.sequence(),
                entry.ordinal(),
                header.height(),
                header.timestampMillis(),
                AttributeFields.formatAttributes(entry.attributes()),
                entry.payload().toByteArray());
    }

    @Override
    public long getCursor() {
        return position;
    }
}
