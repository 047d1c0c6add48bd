package org.nauset.gateway;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;

/**
 * One call that waits for the journal's thread. Only a submission has a payload and a deadline.
 *
 * @param isKeyReference see {@link Tags#isReference}
 */
record Request(
        Kind kind,
        String key,
        Bytes payload,
        Digest payloadDigest,
        boolean isKeyReference,
        @Nullable Instant deadline,
        CompletableFuture<DurableSubmission> reply) {
    enum Kind {
        SUBMIT,
        FIND,
        CANCEL
    }
}
