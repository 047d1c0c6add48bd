package org.nauset.consensus.staging;

import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.PayloadKey;
import org.nauset.consensus.message.PayloadRequest;

/**
 * Fetches the staged payloads that their creators withhold. It asks the holder that has answered fastest, and after each timeout twice as
 * many. No progress depends on it, because a unit that stays missing is sent whole.
 */
final class PayloadFetcher {
    private static final int MAX_ATTEMPT_COUNT = 4;

    /** What a peer is expected to take before its first answer. */
    private static final double INITIAL_RESPONSE_MILLIS = 120;

    private static final long MIN_TIMEOUT_MILLIS = 150;
    private static final long MAX_TIMEOUT_MILLIS = 1000;

    /** Each open request makes a peer count as slower by up to twice this time, which spreads the requests. */
    private static final double REQUEST_COST_MILLIS = 15;

    private static final class Fetch {
        final BitSet sources = new BitSet();
        final Map<Integer, Long> requestMillisByPeer = new TreeMap<>();
        long dueMillis = Long.MAX_VALUE;
        int attemptCount;
    }

    private final CoreContext context;
    private final RandomGenerator random;
    private final Map<PayloadKey, Fetch> fetches = new LinkedHashMap<>();
    private final double[] responseMillis;
    private final int[] openRequestCounts;
    private long nextDueMillis = Long.MAX_VALUE;
    private long requestCount;

    PayloadFetcher(CoreContext context) {
        this.context = context;
        random = context.createRandom("payload sources");
        responseMillis = new double[context.getValidatorCount()];
        Arrays.fill(responseMillis, INITIAL_RESPONSE_MILLIS);
        openRequestCounts = new int[context.getValidatorCount()];
    }

    /** Starts a fetch after delayMillis, or adds sources to the open one. */
    void addFetch(PayloadKey key, BitSet sources, long delayMillis) {
        Fetch fetch = fetches.computeIfAbsent(key, _ -> new Fetch());
        fetch.sources.or(sources);
        fetch.sources.clear(context.getOwnIndex());
        if (fetch.attemptCount == 0) {
            fetch.dueMillis = Math.min(fetch.dueMillis, context.getNowMillis() + delayMillis);
            nextDueMillis = Math.min(nextDueMillis, fetch.dueMillis);
        }
    }

    /** @param source the peer that has sent the payload, or -1 */
    void removeFetch(PayloadKey key, int source) {
        Fetch fetch = fetches.isEmpty() ? null : fetches.remove(key);
        if (fetch != null) {
            closeRequests(fetch, source);
        }
    }

    /** Returns when to call it again, absent other input. */
    long sendRequests() {
        long nowMillis = context.getNowMillis();
        if (nowMillis >= nextDueMillis) {
            nextDueMillis = Long.MAX_VALUE;
            fetches.entrySet().removeIf(entry -> {
                Fetch fetch = entry.getValue();
                if (nowMillis >= fetch.dueMillis && !tryRequest(entry.getKey(), fetch)) {
                    closeRequests(fetch, -1);
                    return true;
                }
                nextDueMillis = Math.min(nextDueMillis, fetch.dueMillis);
                return false;
            });
        }
        return nextDueMillis;
    }

    long getRequestCount() {
        return requestCount;
    }

    private boolean tryRequest(PayloadKey key, Fetch fetch) {
        long nowMillis = context.getNowMillis();
        fetch.requestMillisByPeer.forEach((peer, sentMillis) -> recordTimeout(peer, nowMillis - sentMillis));
        NavigableMap<Double, Integer> peersByCost = new TreeMap<>();
        fetch.sources.stream()
                .filter(peer -> !fetch.requestMillisByPeer.containsKey(peer)
                        && context.ports().network().getSendCapacityBytes(peer) > 0)
                .forEach(peer -> peersByCost.put(
                        responseMillis[peer] + REQUEST_COST_MILLIS * (openRequestCounts[peer] + random.nextDouble()),
                        peer));
        if (peersByCost.isEmpty() || fetch.attemptCount == MAX_ATTEMPT_COUNT) {
            return false;
        }
        fetch.dueMillis =
                nowMillis + Math.clamp(Math.round(2 * peersByCost.firstKey()), MIN_TIMEOUT_MILLIS, MAX_TIMEOUT_MILLIS);
        peersByCost.values().stream().limit(1L << fetch.attemptCount++).forEach(peer -> {
            fetch.requestMillisByPeer.put(peer, nowMillis);
            openRequestCounts[peer]++;
            requestCount++;
            context.ports().network().send(peer, new PayloadRequest(key));
        });
        return true;
    }

    private void closeRequests(Fetch fetch, int source) {
        fetch.requestMillisByPeer.forEach((peer, sentMillis) -> {
            long elapsedMillis = context.getNowMillis() - sentMillis;
            openRequestCounts[peer]--;
            if (peer == source) {
                responseMillis[peer] = (responseMillis[peer] + elapsedMillis) / 2;
            }
        });
    }

    private void recordTimeout(int peer, long elapsedMillis) {
        responseMillis[peer] = Math.max(responseMillis[peer], (double) Math.min(elapsedMillis, MAX_TIMEOUT_MILLIS));
    }
}
