package org.nauset.client.internal.routing;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.client.ClientException;
import org.nauset.protocol.grpc.ErrorCode;

/**
 * Finds a certified block that is newer than the check, whatever f validators say. The gateway's earlier entries are at or below
 * its height, and whatever the gateway signs afterwards is above. One validator can prove such a block, so the check asks one link,
 * and the others once that is late or refuses.
 */
final class HistoryCheck {

    /** An honest validator's unit may never be ordered, as at the end of an epoch, so an unanswered request is repeated. */
    private static final long REPEAT_MILLIS = 2500;

    private final GatewayPorts ports;
    private final LinkPool pool;
    private final LinkSelector selector;
    private final OpenEnvelopes envelopes;
    private final ClusterTiming timing;
    private final Runnable eventHandler;
    private final long startMillis;

    /** When each link's oldest open request was sent. */
    private final Map<Link, Long> requestMillis = new HashMap<>();

    /** True once a link has been late or has refused. */
    private boolean asksAllLinks;

    private long endHeight = -1;
    private @Nullable ClientException lastError;

    HistoryCheck(
            GatewayPorts ports,
            LinkPool pool,
            LinkSelector selector,
            OpenEnvelopes envelopes,
            ClusterTiming timing,
            Runnable eventHandler) {
        this.ports = ports;
        this.pool = pool;
        this.selector = selector;
        this.envelopes = envelopes;
        this.timing = timing;
        this.eventHandler = eventHandler;
        startMillis = ports.getMillis();
    }

    /** -1 until the check has ended. */
    long getEndHeight() {
        return endHeight;
    }

    /** Ends the check without a result. Later answers are ignored. */
    void stopCheck() {
        endHeight = Long.MAX_VALUE;
        pool.getLinks().forEach(link -> link.isProofLate = false);
    }

    /** 0 once the check has ended. */
    long getWaitedMillis(long nowMillis) {
        return endHeight < 0 ? nowMillis - startMillis : 0;
    }

    /** Whether no link has a request that may still be answered in time. */
    boolean needsLink() {
        return endHeight < 0 && requestMillis.keySet().stream().allMatch(link -> link.isProofLate);
    }

    ClientException createWaitError() {
        return new ClientException(
                ErrorCode.UNAVAILABLE,
                "nothing is signed until a validator proves a new block, which ends the gateway's earlier entries"
                        + (lastError == null ? "" : "; lastError=" + lastError.getMessage()));
    }

    /** Sends the requests that are due, and returns when to call it again. */
    long runStep(long nowMillis) {
        if (endHeight >= 0) {
            return Long.MAX_VALUE;
        }
        asksAllLinks |= requestMillis.keySet().removeIf(link -> link.getState() == Link.State.CLOSED);
        long dueMillis = Long.MAX_VALUE;
        for (Link link : pool.getLinks()) {
            Long sentMillis = requestMillis.get(link);
            if (sentMillis != null && nowMillis >= computeDeadlineMillis(link, sentMillis)) {
                link.isProofLate = true;
                asksAllLinks = true;
            }
        }
        Link firstLink = selector.findPrimary() != null ? selector.findPrimary() : pool.findNearest(Link::isReady);
        for (Link link : pool.getLinks()) {
            boolean isSelected =
                    asksAllLinks || (requestMillis.isEmpty() && (firstLink == null || link.equals(firstLink)));
            if (isSelected && link.getState() != Link.State.CONNECTING) {
                if (nowMillis >= link.proofRetryMillis) {
                    requestProof(link, nowMillis);
                }
                dueMillis = Math.min(dueMillis, link.proofRetryMillis);
            }
            Long sentMillis = requestMillis.get(link);
            if (sentMillis != null && !link.isProofLate) {
                dueMillis = Math.min(dueMillis, computeDeadlineMillis(link, sentMillis));
            }
        }
        return dueMillis;
    }

    private long computeDeadlineMillis(Link link, long sentMillis) {
        return sentMillis + timing.getTimeoutMillis() + link.getRoundTripMillis();
    }

    private void requestProof(Link link, long nowMillis) {
        requestMillis.putIfAbsent(link, nowMillis);
        link.proofRetryMillis = nowMillis + REPEAT_MILLIS;
        link.connection.requestFreshHeight(height -> handleProof(link, height), error -> handleError(link, error));
    }

    /** The envelopes go to the link that has just shown that its units are ordered, if the primary has failed to. */
    private void handleProof(Link link, long height) {
        if (endHeight < 0) {
            long nowMillis = ports.getMillis();
            link.window.recordAcceptance();
            Link primary = selector.findPrimary();
            if (primary != null && !primary.equals(link) && (primary.isProofLate || primary.window.isRefusing())) {
                pool.addPenalty(primary, nowMillis);
                selector.leaveLink(primary);
            }
            if (link.isReady()) {
                selector.offerPrimary(link, nowMillis);
            }
            if (link.equals(selector.findPrimary()) && pool.findNearest(other -> other.isProofLate) != null) {
                pool.getLinks().stream().filter(other -> !other.equals(link)).forEach(envelopes::replaceCopies);
            }
            endCheck(height);
        }
    }

    private void handleError(Link link, ClientException error) {
        if (endHeight >= 0) {
            return;
        }
        long nowMillis = ports.getMillis();
        requestMillis.remove(link);
        asksAllLinks = true;
        lastError = error;
        link.window.startPause(error.getError(), ports.getRandom(), nowMillis);
        link.proofRetryMillis = link.window.getPauseEndMillis();
        eventHandler.run();
    }

    private void endCheck(long height) {
        if (endHeight < 0) {
            endHeight = height;
            requestMillis.clear();
            pool.getLinks().forEach(link -> link.isProofLate = false);
            eventHandler.run();
        }
    }
}
