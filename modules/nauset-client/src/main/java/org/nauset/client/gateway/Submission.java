package org.nauset.client.gateway;

import java.util.concurrent.CompletableFuture;
import org.nauset.client.concurrent.GuardedFuture;

/** An instruction that the gateway has taken. */
public record Submission(long sequence, CompletableFuture<Outcome> outcome) {
    /**
     * Returns a new future at each call, so a timeout or cancellation of one affects neither the instruction nor another
     * caller. It completes on an event loop. If it fails with a ClientException, the instruction may still be final, unless
     * the code is NOT_FOUND: a session has then freed its number.
     */
    @Override
    public CompletableFuture<Outcome> outcome() {
        return GuardedFuture.createCopy(outcome);
    }
}
