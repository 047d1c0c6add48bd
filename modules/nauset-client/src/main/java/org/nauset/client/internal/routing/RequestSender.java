package org.nauset.client.internal.routing;

import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.protocol.crypto.KeyUnavailableException;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.grpc.ErrorCode;

/** Signs the envelopes of the links' requests, which credit covers by then, and sends the requests in their order. */
final class RequestSender {
    private record UnsentRequest(
            Link link,
            Link.Request request,
            List<RoutedEnvelope> unsignedEnvelopes,
            CompletableFuture<List<Envelope>> signingResult,
            long startMillis) {
        UnsentRequest withResult(CompletableFuture<List<Envelope>> result) {
            return new UnsentRequest(link, request, unsignedEnvelopes, result, startMillis);
        }
    }

    private static final CompletableFuture<List<Envelope>> NO_SIGNATURES = CompletableFuture.completedFuture(List.of());

    private final GatewayPorts ports;
    private final Runnable eventHandler;
    /** Bounded by the links' windows. */
    private final Queue<UnsentRequest> requests = new ArrayDeque<>();

    private boolean wasSigningSlow;
    private boolean isRetryScheduled;
    private @Nullable ClientException keyError;

    /** @param eventHandler must cause a call of {@link #sendSignedRequests} */
    RequestSender(GatewayPorts ports, Runnable eventHandler) {
        this.ports = ports;
        this.eventHandler = eventHandler;
    }

    void addRequest(Link link, Link.Request request) {
        List<RoutedEnvelope> unsigned = new ArrayList<>();
        for (EnvelopeCopy copy : request.copies()) {
            if (copy.envelope.needsSignature) {
                copy.envelope.needsSignature = false;
                unsigned.add(copy.envelope);
            }
        }
        CompletableFuture<List<Envelope>> result = unsigned.isEmpty() ? NO_SIGNATURES : signEnvelopes(unsigned);
        requests.add(new UnsentRequest(link, request, unsigned, result, ports.getMillis()));
    }

    /** True while the key is slow. What waits meanwhile can still be refused, and can share the next envelope. */
    boolean isSigningLate(long nowMillis) {
        return !requests.isEmpty()
                && (wasSigningSlow || nowMillis - requests.element().startMillis() >= FlowParameters.SIGNING_MILLIS);
    }

    /** Why the key is unavailable, or null. */
    @Nullable
    ClientException getKeyError() {
        return keyError;
    }

    /** @throws java.util.concurrent.CompletionException if the key has failed for good */
    void sendSignedRequests(long nowMillis) {
        while (!requests.isEmpty() && requests.element().signingResult().isDone()) {
            Throwable outage = findKeyOutage(requests.element());
            keyError = outage == null
                    ? null
                    : new ClientException(ErrorCode.UNAVAILABLE, String.valueOf(outage.getMessage()));
            if (outage != null) {
                scheduleRetry();
                return;
            }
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

    @SuppressWarnings("FutureReturnValueIgnored") // sendSignedRequests handles the failure.
    private CompletableFuture<List<Envelope>> signEnvelopes(List<RoutedEnvelope> unsigned) {
        CompletableFuture<List<Envelope>> result =
                ports.signEnvelopes(List.copyOf(Lists.transform(unsigned, routed -> routed.envelope)));
        if (!result.isDone()) {
            result.whenComplete((signed, failure) -> ports.scheduleTask(0, eventHandler));
        }
        return result;
    }

    private static @Nullable Throwable findKeyOutage(UnsentRequest unsent) {
        if (!unsent.signingResult().isCompletedExceptionally()) {
            return null;
        }
        Throwable failure =
                unsent.signingResult().handle((signed, cause) -> cause).join();
        return Iterables.getFirst(
                Iterables.filter(Throwables.getCausalChain(failure), KeyUnavailableException.class), null);
    }

    /** The envelopes are signed unchanged, so a signature that was lost on its way from the key differs from none that is sent. */
    private void scheduleRetry() {
        if (isRetryScheduled) {
            return;
        }
        isRetryScheduled = true;
        ports.scheduleTask(KeyUnavailableException.RETRY_DELAY_MILLIS, () -> {
            isRetryScheduled = false;
            for (int count = requests.size(); count > 0; count--) {
                UnsentRequest unsent = requests.remove();
                requests.add(
                        findKeyOutage(unsent) != null
                                ? unsent.withResult(signEnvelopes(unsent.unsignedEnvelopes()))
                                : unsent);
            }
            eventHandler.run();
        });
    }
}
