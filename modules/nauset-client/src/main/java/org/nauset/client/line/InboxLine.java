package org.nauset.client.line;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.client.inbox.InboxEntry;
import org.nauset.protocol.block.BlockHeader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.sealing.PayloadStatus;

/**
 * One entry of an inbox.
 *
 * @param payloadBase64 the plaintext, or null unless the status is valid
 */
@SuppressWarnings("ArrayRecordComponent") // A line is only written.
public record InboxLine(
        long ordinal,
        long position,
        PayloadStatus status,
        int sender,
        Bytes gateway,
        long sequence,
        List<Integer> recipients,
        boolean isSealed,
        long height,
        long timestamp,
        byte @Nullable [] payloadBase64)
        implements Line {

    public static InboxLine fromEntry(InboxEntry entry, BlockHeader header) {
        return new InboxLine(
                entry.ordinal(),
                entry.getPosition(),
                entry.status(),
                entry.getSenderIndex(),
                entry.entry().clientId().toBytes(),
                entry.entry().sequence(),
                entry.getRecipients(),
                entry.isSealed(),
                header.height(),
                header.timestampMillis(),
                entry.status() == PayloadStatus.VALID ? entry.plaintext().toByteArray() : null);
    }

    @Override
    public long getCursor() {
        return ordinal;
    }

    @Override
    public boolean isUndecided() {
        return status == PayloadStatus.KEY_UNAVAILABLE;
    }
}
