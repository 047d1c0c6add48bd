package org.nauset.client.gateway;

import com.google.common.collect.Lists;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.nauset.client.ClientContext;
import org.nauset.protocol.crypto.SigningKey;

/**
 * Signs a gateway's envelopes: a few on its event loop, and many on the context's worker threads. A signature takes
 * half of an instruction's time in the client. Only the event loop uses it. See journal/client-throughput.md.
 */
final class EnvelopeSigner {
    /** About 0.4 ms of signing, against which a hand-off between threads is negligible. */
    private static final int TASK_ENVELOPE_COUNT = 24;

    private final ClientContext context;
    private final SigningKey key;
    private final EventLoop eventLoop;
    /** Bounded, like the envelopes at the worker threads, by the gateway's in-flight limit. */
    private List<PendingEnvelope> unsigned = new ArrayList<>();

    private CompletableFuture<Void> lastResult = CompletableFuture.completedFuture(null);

    EnvelopeSigner(ClientContext context, SigningKey key, EventLoop eventLoop) {
        this.context = context;
        this.key = key;
        this.eventLoop = eventLoop;
    }

    void addEnvelope(PendingEnvelope envelope) {
        unsigned.add(envelope);
    }

    /**
     * Signs the envelopes added since the previous call.
     *
     * @param signedHandler receives them on the event loop, after those of every earlier call
     * @return completes after signedHandler has run, or fails with the key's exception
     */
    CompletableFuture<Void> signEnvelopes(Consumer<List<PendingEnvelope>> signedHandler) {
        List<PendingEnvelope> envelopes = unsigned;
        unsigned = new ArrayList<>();
        if (envelopes.size() < TASK_ENVELOPE_COUNT && lastResult.isDone()) {
            lastResult = lastResult.thenRun(() -> {
                addSignatures(envelopes);
                signedHandler.accept(envelopes);
            });
        } else {
            List<CompletableFuture<Void>> prerequisites = new ArrayList<>(List.of(lastResult));
            for (List<PendingEnvelope> part : Lists.partition(envelopes, TASK_ENVELOPE_COUNT)) {
                prerequisites.add(CompletableFuture.runAsync(() -> addSignatures(part), context.getWorkerExecutor()));
            }
            lastResult = CompletableFuture.allOf(prerequisites.toArray(CompletableFuture<?>[]::new))
                    .thenRunAsync(() -> signedHandler.accept(envelopes), eventLoop);
        }
        return lastResult;
    }

    private void addSignatures(List<PendingEnvelope> envelopes) {
        envelopes.forEach(envelope -> envelope.addSignature(context.getSigningContext(), key));
    }
}
