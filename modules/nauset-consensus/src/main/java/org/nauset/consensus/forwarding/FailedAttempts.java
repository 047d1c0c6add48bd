package org.nauset.consensus.forwarding;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;

/** Remembers the envelopes that a proxy has not made final, while they pass through the queue again. */
final class FailedAttempts {
    /** A requeued envelope precedes newer ones, so it leaves the queue long before this time. */
    private static final long LIFETIME_MILLIS = 10_000;

    /** @param isLast true if this was the second attempt, so the envelope must go into an own unit */
    record Attempt(long sentMillis, long failedMillis, boolean isLast) {}

    private record Key(Digest clientId, long firstSequence) {
        Key(Envelope envelope) {
            this(envelope.getClientId(), envelope.getFirstSequence());
        }
    }

    /** Oldest first. */
    private final SequencedMap<Key, Attempt> attempts = new LinkedHashMap<>();

    void addAttempt(Envelope envelope, Attempt attempt) {
        attempts.putLast(new Key(envelope), attempt);
    }

    @Nullable
    Attempt findAttempt(Envelope envelope) {
        return attempts.isEmpty() ? null : attempts.get(new Key(envelope));
    }

    void removeExpired(long nowMillis) {
        while (!attempts.isEmpty() && attempts.firstEntry().getValue().failedMillis() + LIFETIME_MILLIS <= nowMillis) {
            attempts.pollFirstEntry();
        }
    }
}
