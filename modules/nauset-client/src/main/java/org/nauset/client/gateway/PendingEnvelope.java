package org.nauset.client.gateway;

import org.jspecify.annotations.Nullable;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.envelope.EntryKind;
import org.nauset.protocol.envelope.Envelope;

/** An envelope with at least one open instruction. Only the event loop uses it, except for addSignature. */
final class PendingEnvelope {
    /** Unsigned at first. Only a signed envelope is queued, and only a queued one is read. */
    private Envelope envelope;

    final EntryKind kind;
    final long firstSequence;
    final int payloadCount;
    final long createdNanos;
    /** The instructions that still depend on it; at 0 it is no longer sent. */
    int openCount;
    /** Where it is outstanding; null while it is queued or being signed. */
    @Nullable
    ValidatorLink link;

    boolean wasSent;

    long sentNanos;
    /** When the late-receipt timer began: at creation, at a failover, or at a send while receipts arrive. */
    long attemptNanos;

    int failoverCount;

    PendingEnvelope(Envelope envelope, long nowNanos) {
        this.envelope = envelope;
        kind = envelope.getKind();
        firstSequence = envelope.getFirstSequence();
        payloadCount = envelope.getPayloads().size();
        openCount = payloadCount;
        createdNanos = nowNanos;
        attemptNanos = nowNanos;
    }

    /** An instruction and its cancellation can be pending together. Sequence numbers are below 2^62. */
    static long computeKey(long firstSequence, int kindCode) {
        return firstSequence * 2 + (kindCode == EntryKind.CANCELLATION.getCode() ? 1 : 0);
    }

    void addSignature(SigningContext context, SigningKey key) {
        envelope = envelope.copyWithSignature(context, key);
    }

    Bytes getEncoded() {
        return envelope.getEncoded();
    }

    long getKey() {
        return computeKey(firstSequence, kind.getCode());
    }
}
