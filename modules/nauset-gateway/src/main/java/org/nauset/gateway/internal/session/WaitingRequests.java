package org.nauset.gateway.internal.session;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.nauset.client.ClientException;
import org.nauset.client.gateway.AdmissionLimit;
import org.nauset.client.gateway.AdmissionLimit.Decision;
import org.nauset.gateway.internal.port.GatewayClock;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * The submissions of unknown keys that wait for the {@link AdmissionLimit}, and the later requests for those keys, in the order of
 * their arrival. The journal has nothing of them, so they can still be refused.
 */
final class WaitingRequests {
    private record WaitingRequest(Request request, long arrivalMillis) {}

    private final GatewayClock clock;
    private final Queue<WaitingRequest> queue = new ArrayDeque<>();
    private final Map<Bytes, Integer> requestCountByKeyDigest = new HashMap<>();
    private long payloadBytes;
    private AdmissionLimit limit = AdmissionLimit.NONE;

    /** Those of the current step, which get no reply if its transaction fails. */
    private final List<Request> admittedRequests = new ArrayList<>();

    private boolean hasDueRequest;

    WaitingRequests(GatewayClock clock) {
        this.clock = clock;
    }

    /** Call once per step, first. Refuses what nextLimit excludes, and returns the requests that need not wait any longer. */
    List<Request> takeAdmittedRequests(AdmissionLimit nextLimit, long nextSequence) {
        limit = nextLimit;
        hasDueRequest = false;
        long endPayloadBytes = payloadBytes - GatewayStateMachine.MAX_STEP_PAYLOAD_BYTES;
        while (!queue.isEmpty()) {
            Request request = queue.element().request();
            Decision decision = request.kind() == Request.Kind.SUBMIT
                    ? limit.decideAdmission(nextSequence + admittedRequests.size(), computeWaitedMillis())
                    : Decision.ACCEPT;
            if (decision == Decision.WAIT) {
                break;
            }
            if (admittedRequests.size() == GatewayStateMachine.MAX_STEP_REQUEST_COUNT
                    || payloadBytes <= endPayloadBytes) {
                hasDueRequest = true;
                break;
            }
            queue.remove();
            requestCountByKeyDigest.computeIfPresent(
                    request.getKeyDigest(), (digest, count) -> count == 1 ? null : count - 1);
            payloadBytes -= request.payload().getLength();
            if (decision == Decision.ACCEPT) {
                admittedRequests.add(request);
            } else {
                refuseForOverload(request);
            }
        }
        return List.copyOf(admittedRequests);
    }

    /** Call after the step's replies. Returns whether the next step should follow at once. */
    boolean finishStep() {
        admittedRequests.clear();
        return hasDueRequest;
    }

    /** Returns false if the submission of an unknown key now waits, or has been refused. */
    boolean tryAdmitSubmission(Request submission, long sequence) {
        Decision decision = queue.isEmpty() ? limit.decideAdmission(sequence, 0) : Decision.WAIT;
        if (decision == Decision.WAIT) {
            addRequest(submission);
        } else if (decision == Decision.REFUSE) {
            refuseForOverload(submission);
        }
        return decision == Decision.ACCEPT;
    }

    boolean hasKey(Bytes keyDigest) {
        return requestCountByKeyDigest.containsKey(keyDigest);
    }

    void addRequest(Request request) {
        if (queue.size() >= RequestBatch.MAX_PENDING_SPAN || payloadBytes >= RequestBatch.MAX_PENDING_PAYLOAD_BYTES) {
            refuseRequest(
                    request,
                    "request_count=" + queue.size() + " with payload_bytes=" + payloadBytes
                            + " are waiting for credit");
            return;
        }
        queue.add(new WaitingRequest(request, clock.getMonotonicMillis()));
        requestCountByKeyDigest.merge(request.getKeyDigest(), 1, Integer::sum);
        payloadBytes += request.payload().getLength();
    }

    int getCount() {
        return queue.size();
    }

    /** The age of the oldest request, or 0. */
    long computeWaitedMillis() {
        return queue.isEmpty()
                ? 0
                : clock.getMonotonicMillis() - queue.element().arrivalMillis();
    }

    void refuseRequests(String message) {
        admittedRequests.forEach(request -> request.refuseAsUnavailable(message));
        queue.forEach(waiting -> waiting.request().refuseAsUnavailable(message));
    }

    private static void refuseForOverload(Request request) {
        refuseRequest(request, "the cluster is overloaded, and has granted no credit in time");
    }

    private static void refuseRequest(Request request, String cause) {
        request.reply()
                .completeExceptionally(
                        new ClientException(ErrorCode.OVERLOADED, cause + "; the request had no effect"));
    }
}
