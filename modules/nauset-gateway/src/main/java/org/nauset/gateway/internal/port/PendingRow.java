package org.nauset.gateway.internal.port;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.envelope.Attributes;

/**
 * An accepted key whose receipt is not in the journal. Its key digest identifies it.
 *
 * @param sequence its number in the journal's session. The next session assigns another one.
 * @param payload ciphertext if addressing is sealed
 * @param addressing the recipients and the directory version, where the instruction has them
 * @param isCancelRequested if true, a cancellation is signed instead of the instruction
 * @param minOrdinal the gateway's next ordinal at the acceptance, so an entry below it is an earlier use of the key
 */
public record PendingRow(
        String key,
        RequestDigest requestDigest,
        long sequence,
        Bytes payload,
        @Nullable Instant deadline,
        Attributes addressing,
        boolean isCancelRequested,
        long minOrdinal) {
    /** The minOrdinal of a row of an earlier format. Every other row follows the entry that opened its session. */
    public static final long UNKNOWN_ORDINAL = 0;

    /** A row of format 1 or 2. */
    public PendingRow(
            String key,
            RequestDigest requestDigest,
            long sequence,
            Bytes payload,
            @Nullable Instant deadline,
            boolean isCancelRequested) {
        this(key, requestDigest, sequence, payload, deadline, Attributes.NONE, isCancelRequested, UNKNOWN_ORDINAL);
    }

    public Bytes getKeyDigest() {
        return requestDigest.getKeyDigest();
    }

    public PendingRow withSequence(long nextSequence) {
        return new PendingRow(
                key, requestDigest, nextSequence, payload, deadline, addressing, isCancelRequested, minOrdinal);
    }

    /** The row as a checked session signs it. Its read ordinal grows with the sequence number, and is the same in a cancellation. */
    public PendingRow withReadOrdinal(long firstSessionOrdinal) {
        RequestDigest signedDigest = requestDigest.withReadOrdinal(Math.max(minOrdinal, firstSessionOrdinal));
        return new PendingRow(
                key, signedDigest, sequence, payload, deadline, addressing, isCancelRequested, minOrdinal);
    }

    public PendingRow withCancelRequest() {
        return new PendingRow(key, requestDigest, sequence, payload, deadline, addressing, true, minOrdinal);
    }

    public PendingRow withMinOrdinal(long ordinal) {
        return new PendingRow(key, requestDigest, sequence, payload, deadline, addressing, isCancelRequested, ordinal);
    }
}
