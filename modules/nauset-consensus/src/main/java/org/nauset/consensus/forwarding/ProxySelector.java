package org.nauset.consensus.forwarding;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.ForwardedEnvelopes;
import org.nauset.protocol.genesis.ProtocolParameters;

/** Assigns runs to proxies, within their allowances. */
final class ProxySelector {
    private final List<Proxy> proxies;
    private final ProtocolParameters parameters;
    private final int maxRunCount;

    /** Ties are broken from here, so that proxies with equal allowances take turns. */
    private int nextIndex;

    ProxySelector(int validatorCount, int ownIndex, ProtocolParameters parameters) {
        this.parameters = parameters;
        proxies = IntStream.range(0, validatorCount).mapToObj(Proxy::new).toList();
        maxRunCount = Math.clamp(ProxyQueue.getMaxEnvelopeCount(parameters) / 2, 1, ForwardedEnvelopes.MAX_FRAME_COUNT);
        nextIndex = ownIndex;
    }

    /** @param allowances by peer, in bytes per second */
    void addAllowances(IntToLongFunction allowances, long elapsedMillis) {
        proxies.forEach(proxy -> proxy.addAllowance(allowances.applyAsLong(proxy.peer), elapsedMillis));
    }

    double sumAvailableBytes(long nowMillis) {
        return proxies.stream()
                .filter(proxy -> proxy.canTakeBatch(nowMillis))
                .mapToDouble(Proxy::getAvailableBytes)
                .sum();
    }

    /** Assigns runs in their order until they add up to excessBytes. A run that no proxy can take stays in the own unit. */
    List<Batch> assignRuns(List<Run> runs, double excessBytes, long nowMillis) {
        Map<Proxy, Batch> batches = new LinkedHashMap<>();
        double remainingBytes = excessBytes;
        for (Run run : runs) {
            if (remainingBytes <= 0) {
                break;
            }
            Proxy proxy = selectProxy(run, batches, nowMillis);
            if (proxy != null) {
                Batch batch = batches.computeIfAbsent(proxy, _ -> new Batch(proxy, nowMillis));
                batch.runs.add(run);
                batch.sizeBytes += run.getSizeBytes();
                proxy.useAllowance(run.getSizeBytes());
                remainingBytes -= run.getSizeBytes();
                nextIndex = proxy.peer + 1;
            }
        }
        batches.keySet().forEach(Proxy::recordSentBatch);
        return new ArrayList<>(batches.values());
    }

    int countSuspendedProxies(long nowMillis) {
        return (int)
                proxies.stream().filter(proxy -> proxy.isSuspended(nowMillis)).count();
    }

    /** Of the proxies of the lowest rank, the one with the most unused allowance, which evens out the units' sizes. */
    private @Nullable Proxy selectProxy(Run run, Map<Proxy, Batch> batches, long nowMillis) {
        Proxy best = null;
        for (int offset = 0; offset < proxies.size(); offset++) {
            Proxy proxy = proxies.get((nextIndex + offset) % proxies.size());
            if ((best == null || isPreferred(proxy, best, nowMillis))
                    && proxy.canTakeBatch(nowMillis)
                    && (run.previousAttempt == null || proxy.isProvenSince(run.previousAttempt.sentMillis()))
                    && hasSpace(batches.get(proxy), run)) {
                best = proxy;
            }
        }
        return best;
    }

    private static boolean isPreferred(Proxy proxy, Proxy other, long nowMillis) {
        int rankDifference = proxy.computeRank(nowMillis) - other.computeRank(nowMillis);
        return rankDifference == 0 ? proxy.getAvailableBytes() > other.getAvailableBytes() : rankDifference < 0;
    }

    private boolean hasSpace(@Nullable Batch batch, Run run) {
        return batch == null
                || (batch.runs.size() < maxRunCount
                        && batch.sizeBytes + run.getSizeBytes() <= parameters.maxUnitBytes());
    }
}
