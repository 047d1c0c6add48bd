package org.nauset.client.internal.transport;

import com.google.common.collect.Lists;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.nauset.client.ClientContext;
import org.nauset.protocol.crypto.SigningKey;
import org.nauset.protocol.envelope.Envelope;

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
    private CompletableFuture<List<Envelope>> lastResult = CompletableFuture.completedFuture(List.of());

    EnvelopeSigner(ClientContext context, SigningKey key, EventLoop eventLoop) {
        this.context = context;
        this.key = key;
        this.eventLoop = eventLoop;
    }

    /** Completes on the event loop, after the results of all earlier calls, or fails with the key's exception. */
    CompletableFuture<List<Envelope>> signEnvelopes(List<Envelope> envelopes) {
        // A failure does not spread to later calls, because the key may return.
        CompletableFuture<List<Envelope>> previousResult = lastResult.exceptionally(failure -> List.of());
        if (key.isRemote()) {
            return signParts(previousResult, envelopes, 1, context.getSignerExecutor());
        }
        if (envelopes.size() < TASK_ENVELOPE_COUNT && previousResult.isDone()) {
            lastResult = previousResult.thenApply(previous -> addSignatures(envelopes));
            return lastResult;
        }
        return signParts(previousResult, envelopes, TASK_ENVELOPE_COUNT, context.getWorkerExecutor());
    }

    private CompletableFuture<List<Envelope>> signParts(
            CompletableFuture<?> previousResult, List<Envelope> envelopes, int partSize, Executor executor) {
        List<CompletableFuture<List<Envelope>>> parts = Lists.partition(envelopes, partSize).stream()
                .map(part -> CompletableFuture.supplyAsync(() -> addSignatures(part), executor))
                .toList();
        lastResult = previousResult.thenCombineAsync(
                CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new)),
                (previous, done) ->
                        parts.stream().flatMap(part -> part.join().stream()).toList(),
                eventLoop);
        return lastResult;
    }

    private List<Envelope> addSignatures(List<Envelope> envelopes) {
        List<Envelope> signed = new ArrayList<>(envelopes.size());
        envelopes.forEach(envelope -> signed.add(envelope.copyWithSignature(context.getSigningContext(), key)));
        return signed;
    }
}
