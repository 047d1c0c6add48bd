package org.nauset.client.internal.routing;

import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.nauset.protocol.envelope.Envelope;

/** Signs the envelopes of the links' requests, which credit covers by then, and sends the requests in their order. */
final class RequestSender {
    private record UnsentRequest(
            Link link,
            Link.Request request,
            List<RoutedEnvelope> unsignedEnvelopes,
            CompletableFuture<List<Envelope>> signingResult,
            long startMillis) {}

    private static final CompletableFuture<List<Envelope>> NO_SIGNATURES = CompletableFuture.completedFuture(List.of());

    private final GatewayPorts ports;
    private final Runnable eventHandler;
    /** Bounded by the links' windows. */
    private final Queue<UnsentRequest> requests = new ArrayDeque<>();

    private boolean wasSigningSlow;

    /** @param eventHandler must cause a call of {@link #sendSignedRequests} */
    RequestSender(GatewayPorts ports, Runnable eventHandler) {
        this.ports = ports;
        this.eventHandler = eventHandler;
    }

    @SuppressWarnings("FutureReturnValueIgnored") // sendSignedRequests throws the failure.
    void addRequest(Link link, Link.Request request) {
        List<RoutedEnvelope> unsigned = new ArrayList<>();
        for (EnvelopeCopy copy : request.copies()) {
            if (copy.envelope.needsSignature) {
                copy.envelope.needsSignature = false;
                unsigned.add(copy.envelope);
            }
        }
        CompletableFuture<List<Envelope>> result = unsigned.isEmpty()
                ? NO_SIGNATURES
                : ports.signEnvelopes(List.copyOf(Lists.transform(unsigned, routed -> routed.envelope)));
        requests.add(new UnsentRequest(link, request, unsigned, result, ports.getMillis()));
        if (!result.isDone()) {
            result.whenComplete((signed, failure) -> ports.scheduleTask(0, eventHandler));
        }
    }

    /** True while the key is slow. What waits meanwhile can still be refused, and can share the next envelope. */
    boolean isSigningLate(long nowMillis) {
        return !requests.isEmpty()
                && (wasSigningSlow || nowMillis - requests.element().startMillis() >= FlowParameters.SIGNING_MILLIS);
    }

    /** @throws java.util.concurrent.CompletionException if the key has failed */
    void sendSignedRequests(long nowMillis) {
        while (!requests.isEmpty() && requests.element().signingResult().isDone()) {
            UnsentRequest unsent = requests.remove();
            List<Envelope> signed = unsent.signingResult().join();
            if (!signed.isEmpty()) {
                wasSigningSlow = nowMillis - unsent.startMillis() >= FlowParameters.SIGNING_MILLIS;
            }
            for (int index = 0; index < signed.size(); index++) {
                unsent.unsignedEnvelopes().get(index).signedEnvelope = signed.get(index);
            }
            List<Envelope> envelopes = new ArrayList<>();
            for (EnvelopeCopy copy : unsent.request().copies()) {
                copy.recordTransmission(nowMillis);
                envelopes.add(Objects.requireNonNull(copy.envelope.signedEnvelope));
            }
            if (unsent.link().getState() != Link.State.CLOSED) {
                unsent.link()
                        .connection
                        .sendEnvelopes(envelopes, unsent.request().creditRequest());
            }
        }
    }
}
