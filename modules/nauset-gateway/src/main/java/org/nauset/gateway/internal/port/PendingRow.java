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
 */
public record PendingRow(
        String key,
        RequestDigest requestDigest,
        long sequence,
        Bytes payload,
        @Nullable Instant deadline,
        Attributes addressing,
        boolean isCancelRequested) {
    /** A row without recipients. */
    public PendingRow(
            String key,
            RequestDigest requestDigest,
            long sequence,
            Bytes payload,
            @Nullable Instant deadline,
            boolean isCancelRequested) {
        this(key, requestDigest, sequence, payload, deadline, Attributes.NONE, isCancelRequested);
    }

    public Bytes getKeyDigest() {
        return requestDigest.getKeyDigest();
    }

    public PendingRow withSequence(long nextSequence) {
        return new PendingRow(key, requestDigest, nextSequence, payload, deadline, addressing, isCancelRequested);
    }

    public PendingRow withCancelRequest() {
        return new PendingRow(key, requestDigest, sequence, payload, deadline, addressing, true);
    }
}
