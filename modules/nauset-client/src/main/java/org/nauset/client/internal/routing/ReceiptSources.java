package org.nauset.client.internal.routing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which links stream receipts. Each stream carries all of the gateway's receipts, so there is one, except
 * during a trial and while a search has no receipt from a recent block.
 */
final class ReceiptSources {
    /** The former primary and the standbys. Three would all withhold the receipts of one gateway in 27. */
    private static final int MAX_STREAM_COUNT = 7;

    private static final class Source {
        final Link link;
        final long startMillis;
        long neededMillis;
        long endOrdinal;
        /** Another stream had delivered up to this ordinal, exclusive, at awaitedMillis. */
        long awaitedOrdinal;

        long awaitedMillis;

        Source(Link link, long fromOrdinal, long nowMillis) {
            this.link = link;
            endOrdinal = fromOrdinal;
            startMillis = nowMillis;
            neededMillis = nowMillis;
        }
    }

    private final ClusterTiming timing;
    /** Oldest first. */
    private final List<Source> sources = new ArrayList<>();

    private long nextOrdinal;
    /** The link that delivered the newest receipt first. */
    private @Nullable Link fastestLink;

    private boolean wasRacing;
    private boolean isPaused;

    ReceiptSources(ClusterTiming timing, long nextOrdinal) {
        this.timing = timing;
        this.nextOrdinal = nextOrdinal;
    }

    long getNextOrdinal() {
        return nextOrdinal;
    }

    /** Returns false for a repeat. Every stream began at or below the next ordinal, and has no gap. */
    boolean acceptOrdinal(@Nullable Link link, long ordinal) {
        if (ordinal != nextOrdinal) {
            return false;
        }
        nextOrdinal++;
        fastestLink = link;
        return true;
    }

    void pause() {
        isPaused = true;
        List.copyOf(sources).forEach(this::stopSource);
    }

    void resumeAt(long ordinal) {
        isPaused = false;
        nextOrdinal = ordinal;
    }

    void recordDelivery(Link link, long endOrdinal) {
        Source source = findSource(link);
        if (source != null) {
            source.endOrdinal = endOrdinal;
        }
    }

    boolean isStreaming(Link link) {
        return findSource(link) != null;
    }

    boolean hasDelivered(Link link, long ordinal) {
        Source source = findSource(link);
        return source != null && source.endOrdinal > ordinal;
    }

    /** Since when the link's stream has lacked a receipt that another has delivered, or Long.MAX_VALUE. */
    long findLagStartMillis(Link link) {
        Source source = findSource(link);
        return source != null && source.endOrdinal < source.awaitedOrdinal ? source.awaitedMillis : Long.MAX_VALUE;
    }

    boolean isEmpty() {
        return sources.isEmpty();
    }

    void removeLink(Link link) {
        sources.removeIf(source -> source.link.equals(link));
    }

    /** At the limit, replaces the oldest stream that has had a timeout to deliver, except the nearest. */
    void addSource(Link link, long nowMillis) {
        if (isStreaming(link)) {
            return;
        }
        if (sources.size() >= MAX_STREAM_COUNT) {
            Source nearest = Collections.min(sources, Comparator.comparingLong(source -> source.link.getRank()));
            Source oldest = sources.get(sources.get(0).equals(nearest) ? 1 : 0);
            if (nowMillis - oldest.startMillis < timing.getTimeoutMillis()) {
                return;
            }
            stopSource(oldest);
        }
        startSource(link, nowMillis);
    }

    /** Streams from primary, and stops each other stream a timeout after it was last needed. */
    void updateSources(@Nullable Link primary, long nowMillis) {
        if (primary != null && !isStreaming(primary)) {
            startSource(primary, nowMillis);
        }
        boolean isRacing = primary == null && !timing.hasRecentBlock(nowMillis);
        for (int index = sources.size() - 1; index >= 0; index--) {
            Source source = sources.get(index);
            if (source.endOrdinal >= source.awaitedOrdinal) {
                source.awaitedOrdinal = nextOrdinal;
                source.awaitedMillis = nowMillis;
            }
            if (isRacing
                    || wasRacing
                    || source.link.isOnTrial
                    || source.link.equals(primary == null ? fastestLink : primary)) {
                source.neededMillis = nowMillis;
            } else if (sources.size() > 1 && nowMillis - source.neededMillis > timing.getTimeoutMillis()) {
                stopSource(source);
            }
        }
        wasRacing = isRacing;
    }

    private void startSource(Link link, long nowMillis) {
        if (!isPaused) {
            sources.add(new Source(link, nextOrdinal, nowMillis));
            link.connection.startReceipts(nextOrdinal);
        }
    }

    private void stopSource(Source source) {
        sources.remove(source);
        source.link.connection.stopReceipts();
    }

    private @Nullable Source findSource(Link link) {
        for (Source source : sources) {
            if (source.link.equals(link)) {
                return source;
            }
        }
        return null;
    }
}
