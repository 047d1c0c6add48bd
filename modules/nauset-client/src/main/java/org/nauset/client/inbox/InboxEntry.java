package org.nauset.client.inbox;

import java.util.List;
import org.nauset.protocol.block.Entry;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.sealing.PayloadStatus;

/**
 * One instruction in a member's inbox.
 *
 * @param ordinal its index in the inbox; {@link Entry#ordinal} counts the sender's entries instead
 * @param entry as it was ordered, so a sealed payload is ciphertext
 * @param status {@code VALID} also if the payload is not sealed
 * @param plaintext empty unless status is {@code VALID}
 */
public record InboxEntry(long ordinal, Entry entry, PayloadStatus status, Bytes plaintext) {
    /** The entry's position in the whole order. */
    public long getPosition() {
        return entry.position();
    }

    /** The index of the member whose gateway signed it. */
    public int getSenderIndex() {
        return entry.memberIndex();
    }

    /** Member indexes in ascending order. */
    public List<Integer> getRecipients() {
        return entry.attributes().getRecipients();
    }

    public boolean isSealed() {
        return entry.attributes().isSealed();
    }

    /** Omits the payload and the plaintext, which must not reach a log. */
    @Override
    public String toString() {
        return "InboxEntry[ordinal=" + ordinal + ", position=" + getPosition() + ", senderIndex=" + getSenderIndex()
                + ", status=" + status + "]";
    }
}
