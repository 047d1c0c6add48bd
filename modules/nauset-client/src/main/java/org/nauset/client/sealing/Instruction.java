package org.nauset.client.sealing;

import java.time.Instant;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Member;

/**
 * What an application submits. The factory methods throw an IllegalArgumentException for invalid recipients.
 *
 * @param payload the plaintext
 * @param recipients the indexes of the members in whose inboxes it appears
 * @param isSealed if true, only the recipients and the sender's member can read the payload
 * @param deadline null, or the latest block time at which it may become final
 */
public record Instruction(
        Bytes payload,
        Set<Integer> recipients,
        boolean isSealed,
        @Nullable Instant deadline) {
    private static final Instant MAX_DEADLINE = Instant.ofEpochMilli(ByteReader.MAX_COUNTER);

    public Instruction {
        recipients = Set.copyOf(recipients);
        checkRecipientCount(recipients, isSealed ? 1 : 0);
        for (int memberIndex : recipients) {
            if (memberIndex < 0 || memberIndex >= Member.MAX_MEMBER_COUNT) {
                throw new IllegalArgumentException(
                        "recipient=" + memberIndex + "; expected 0 to " + (Member.MAX_MEMBER_COUNT - 1));
            }
        }
        if (deadline != null && (deadline.isBefore(Instant.EPOCH) || deadline.isAfter(MAX_DEADLINE))) {
            throw new IllegalArgumentException(
                    "deadline=" + deadline + "; expected " + Instant.EPOCH + " to " + MAX_DEADLINE);
        }
    }

    /** Every member can read it, and it enters no inbox. */
    public static Instruction createPublic(Bytes payload) {
        return new Instruction(payload, Set.of(), false, null);
    }

    /** It enters the recipients' inboxes, and only they and the sender's member can read it. */
    public static Instruction createSealed(Bytes payload, Set<Integer> recipients) {
        return new Instruction(payload, recipients, true, null);
    }

    /** It enters the recipients' inboxes, and every member can read it. Nobody needs an encryption key. */
    public static Instruction createUnsealed(Bytes payload, Set<Integer> recipients) {
        checkRecipientCount(recipients, 1);
        return new Instruction(payload, recipients, false, null);
    }

    /** @param newDeadline null for none */
    public Instruction withDeadline(@Nullable Instant newDeadline) {
        return new Instruction(payload, recipients, isSealed, newDeadline);
    }

    long getDeadlineMillis() {
        return deadline == null ? Envelope.NO_DEADLINE : deadline.toEpochMilli();
    }

    private static void checkRecipientCount(Set<Integer> recipients, int minCount) {
        if (recipients.size() < minCount || recipients.size() > Attributes.MAX_RECIPIENT_COUNT) {
            throw new IllegalArgumentException(
                    "recipientCount=" + recipients.size() + "; expected 1 to " + Attributes.MAX_RECIPIENT_COUNT);
        }
    }
}
