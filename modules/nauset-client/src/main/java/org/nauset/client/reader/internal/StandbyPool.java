package org.nauset.client.reader.internal;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Keeps connections to the preferred validators and to at least f + 1 others, and polls their checkpoints. One of them is honest,
 * so the reader learns of every block within a poll interval, without trusting a clock. Only a fault ends a connection.
 */
final class StandbyPool {
    private static final long POLL_INTERVAL_MILLIS = 500;
    private static final long SUSPICION_MILLIS = 30_000;
    private static final long INITIAL_RETRY_MILLIS = 100;
    /** The longest delay is 1.6 to 2.4 s. */
    private static final int MAX_RETRY_DOUBLINGS = 4;

    private final Map<Integer, ReaderLink> links = new LinkedHashMap<>();
    private final ReaderPort port;
    private final RandomGenerator random;
    private int standbyCount;
    private boolean connectsAll;

    StandbyPool(ReaderPort port, RandomGenerator random) {
        this.port = port;
        this.random = random;
    }

    /** @param validators in order of preference; the first preferredCount are always connected */
    void changeValidators(List<Integer> validators, int preferredCount, int newStandbyCount, IntPredicate isUnchanged) {
        standbyCount = newStandbyCount;
        Map<Integer, ReaderLink> previousLinks = new LinkedHashMap<>(links);
        links.clear();
        for (int index : validators) {
            ReaderLink link = Objects.requireNonNullElseGet(
                    isUnchanged.test(index) ? previousLinks.remove(index) : null, () -> new ReaderLink(index));
            link.isPreferred = links.size() < preferredCount;
            links.put(index, link);
        }
        previousLinks.values().stream()
                .filter(link -> link.isConnected)
                .forEach(link -> port.closeConnection(link.validatorIndex));
    }

    /** The connections that it adds remain until they fail. */
    void setConnectsAll(boolean connectsAll) {
        this.connectsAll = connectsAll;
    }

    ReaderLink getLink(int validatorIndex) {
        return Objects.requireNonNull(links.get(validatorIndex));
    }

    Stream<ReaderLink> listConnectedLinks() {
        return links.values().stream().filter(link -> link.isConnected);
    }

    /** Replaces failed connections, and sends the status requests that are due. */
    void pollLinks(long nowMillis) {
        long missingCount = standbyCount
                - listConnectedLinks().filter(link -> !link.isPreferred).count();
        List<ReaderLink> idleLinks = links.values().stream()
                .filter(link -> !link.isConnected && link.dueMillis <= nowMillis)
                .sorted(Comparator.comparingLong(link -> link.dueMillis))
                .toList();
        for (ReaderLink link : idleLinks) {
            if (connectsAll || link.isPreferred || missingCount-- > 0) {
                link.isConnected = true;
                link.dueMillis = nowMillis + (link.isPreferred ? 0 : random.nextLong(POLL_INTERVAL_MILLIS));
                link.connectMillis = link.dueMillis;
            }
        }
        for (ReaderLink link : links.values()) {
            if (link.isConnected && !link.isAwaitingStatus && link.dueMillis <= nowMillis) {
                link.isAwaitingStatus = true;
                link.requestMillis = nowMillis;
                port.requestStatus(link.validatorIndex);
            }
        }
    }

    void recordStatus(ReaderLink link, long certifiedPosition, long nowMillis) {
        if (link.hasReplied) {
            link.roundTripMillis = Math.min(link.roundTripMillis, nowMillis - link.requestMillis);
            link.dueMillis = link.requestMillis + POLL_INTERVAL_MILLIS;
        }
        link.hasReplied = true;
        link.isAwaitingStatus = false;
        link.certifiedPosition = certifiedPosition;
    }

    void repeatStatusRequest(ReaderLink link, long nowMillis) {
        link.isAwaitingStatus = false;
        link.hasReplied = false;
        link.dueMillis = nowMillis + POLL_INTERVAL_MILLIS;
    }

    void disconnectLink(ReaderLink link, long nowMillis) {
        long retryMillis = INITIAL_RETRY_MILLIS << link.failureCount;
        link.failureCount = Math.min(link.failureCount + 1, MAX_RETRY_DOUBLINGS);
        link.dueMillis = nowMillis + retryMillis + random.nextLong(retryMillis / 2);
        link.isConnected = false;
        link.isAwaitingStatus = false;
        link.hasReplied = false;
        link.certifiedPosition = 0;
        link.roundTripMillis = ReaderLink.UNKNOWN_ROUND_TRIP;
        link.suspectUntilMillis = nowMillis + SUSPICION_MILLIS;
        port.closeConnection(link.validatorIndex);
    }
}
