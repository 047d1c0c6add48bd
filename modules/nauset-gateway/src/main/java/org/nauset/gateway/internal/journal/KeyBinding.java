package org.nauset.gateway.internal.journal;

import java.time.Instant;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Digest;

/** What the first submission of an idempotency key fixes. */
public record KeyBinding(
        String key,
        long sequence,
        Digest payloadDigest,
        @Nullable Instant deadline) {}
