package org.nauset.gateway;

import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nauset.client.gateway.Outcome;

/**
 * An instruction that is in the journal. It gets an outcome without a further call, also after a crash.
 *
 * @param sequence provisional until the outcome, because each session numbers the pending keys again
 * @param deadline that of the key's first submission
 * @param isRecovered true if the journal had lost the key, and its outcome was found in the order
 * @param outcome never CONFLICT. It fails with a ClientException if this instance stops being active; submit again then.
 *     It fails with a {@link KeyConflictException} if another copy of the journal has decided the key with another payload.
 *     Completing it, as a timeout does, affects neither the instruction nor another caller.
 */
public record DurableSubmission(
        long sequence, @Nullable Instant deadline, boolean isRecovered, CompletableFuture<Outcome> outcome) {}
