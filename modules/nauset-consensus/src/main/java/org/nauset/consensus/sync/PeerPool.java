package org.nauset.consensus.sync;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.protocol.genesis.Genesis;

/**
 * Holds the open downloads, and rates peers as their sources. A request times out only by the time that its received bytes
 * do not explain, so a reply on a slow link is not requested again. See journal/catch-up.md.
 */
final class PeerPool {
    static final long REQUEST_TIMEOUT_MILLIS = 3000;
    /** The transport closes a connection on which one frame takes longer. */
    private static final long MAX_TRANSFER_MILLIS = 60_000;

    /** A reply is slow by the fault of its source if it arrives at less than this rate... */
    private static final long MIN_BYTES_PER_MILLISECOND = 16;
    /** ...or this many times slower than the fastest recent one, which shows what the own link carries. */
    private static final int MAX_SLOWDOWN_FACTOR = 8;

    /** A reply may add one whole block to almost SYNC_REPLY_BYTES. */
    private static final long MAX_REPLY_BYTES = 2L * PeerMessage.SYNC_REPLY_BYTES;

    private static final long RATE_WINDOW_MILLIS = 10_000;
    /** More than the heartbeats and the peer's own requests add while a request waits. */
    private static final long ARRIVAL_BYTES = 4096;

    private static final long SLOW_TRANSFER_MILLIS = 1000;
    /** Long enough to find out that the own link is slow. */
    private static final long UNPROVEN_TRANSFER_MILLIS = 1500;

    private static final long SLOW_LINK_WINDOW_MILLIS = 30_000;
    /** Each may hold the earlier parts of a block or snapshot. */
    private static final int MAX_OVERDUE_DOWNLOADS = 8;

    /** Assumed for an untried peer: slower than a good source, so good ones are kept. */
    private static final long INITIAL_REPLY_MILLIS = 400;

    private static final long FIRST_BACKOFF_MILLIS = 500;
    private static final long MAX_BACKOFF_MILLIS = 16_000;

    enum Outcome {
        SUPPLIED,
        /** The peer lacks old data. It may hold other data, so it stays available but sorts after good sources. */
        ABSENT,
        FAILED
    }

    record Candidate(int peer, PeerStatus status) {
        boolean hasRemovedBlock(long height) {
            return status.firstRetainedHeight() > height;
        }
    }

    private static final class Source {
        long replyMillis = INITIAL_REPLY_MILLIS;
        long backoffMillis;
        long availableMillis = Long.MIN_VALUE;
        /** The rate of its latest slow transfer, which counts until slowUntilMillis. */
        long slowBytesPerMillisecond;

        long slowUntilMillis = Long.MIN_VALUE;
    }

    private final CoreContext context;
    private final PeerHeights peerHeights;
    private final List<Source> sources;
    private final List<Download> downloads = new ArrayList<>();
    private final long continuationTimeoutMillis;
    /** A peer that knew the next ID could answer before the request arrives, and so always be rated fastest. */
    private final RandomGenerator requestIds;

    private long fastestBytesPerMillisecond;
    private long rateExpiryMillis = Long.MIN_VALUE;

    PeerPool(CoreContext context, PeerHeights peerHeights) {
        this.context = context;
        this.peerHeights = peerHeights;
        sources =
                Stream.generate(Source::new).limit(context.getValidatorCount()).toList();
        continuationTimeoutMillis = computeContinuationTimeoutMillis(context.getValidatorCount());
        requestIds = context.createRandom("request IDs");
    }

    /** A later part of a block or snapshot may also wait for the source's budget. */
    static long computeContinuationTimeoutMillis(int validatorCount) {
        return REQUEST_TIMEOUT_MILLIS
                + SyncServer.computeMaxWaitMillis(validatorCount, Genesis.computeFaultBound(validatorCount));
    }

    /** The idle peers, fastest first. Ties start after the own index, so that lagging validators ask different peers. */
    List<Candidate> listCandidates() {
        BitSet busyPeers = new BitSet();
        listDownloads(Download.class).forEach(download -> busyPeers.set(download.peer));
        List<Candidate> candidates = new ArrayList<>();
        for (int offset = 1; offset <= sources.size(); offset++) {
            int peer = (context.getOwnIndex() + offset) % sources.size();
            PeerStatus status = peerHeights.findStatus(peer);
            if (status != null && !busyPeers.get(peer) && context.getNowMillis() >= sources.get(peer).availableMillis) {
                candidates.add(new Candidate(peer, status));
            }
        }
        candidates.sort(Comparator.comparingLong(candidate -> sources.get(candidate.peer()).replyMillis));
        return candidates;
    }

    /** The downloads of this type that are not overdue. */
    <D extends Download> List<D> listDownloads(Class<D> type) {
        return downloads.stream()
                .filter(download -> download.state != Download.State.OVERDUE && type.isInstance(download))
                .map(type::cast)
                .toList();
    }

    /** Starts a new download, or continues an answered one. */
    void sendRequest(Download download, LongFunction<PeerMessage> requestFactory) {
        boolean isContinuation = download.state == Download.State.ANSWERED;
        if (!isContinuation) {
            downloads.add(download);
        }
        download.state = Download.State.AWAITING_REPLY;
        download.timeoutMillis = isContinuation ? continuationTimeoutMillis : REQUEST_TIMEOUT_MILLIS;
        download.requestId = requestIds.nextLong();
        download.requestMillis = context.getNowMillis();
        download.arrivalMillis = Long.MAX_VALUE;
        download.progressMillis = download.requestMillis;
        download.progressBytes = 0;
        download.initialReceivedBytes = context.ports().network().getReceivedBulkBytes(download.peer);
        context.ports().network().send(download.peer, requestFactory.apply(download.requestId));
    }

    /** Returns the download that awaits this reply, once. The caller must continue or finish it. */
    <D extends Download> @Nullable D acceptReply(Class<D> type, int peer, long requestId) {
        for (Download download : downloads) {
            if (download.peer == peer
                    && download.requestId == requestId
                    && download.state != Download.State.ANSWERED
                    && type.isInstance(download)) {
                download.state = Download.State.ANSWERED;
                download.replyMillis = context.getNowMillis();
                recordReplyTime(download);
                return type.cast(download);
            }
        }
        return null;
    }

    /**
     * The age of the download's request, less the time that its received bytes explain. A liar can send any bytes, so they
     * explain little unless nothing waits for the reply, or mayBeSlow is true and other sources are slow too.
     */
    long computeWaitMillis(Download download, boolean mayBeSlow) {
        boolean isBackfill = download instanceof BlockDownload blocks && blocks.isBackfill;
        // Only one snapshot is downloaded at a time, so waiting for it would show nothing about the own link.
        long unprovenMillis = download instanceof BlockDownload ? UNPROVEN_TRANSFER_MILLIS : 0;
        long maxTransferMillis = isBackfill || (mayBeSlow && isOwnLinkSlow()) ? MAX_TRANSFER_MILLIS : unprovenMillis;
        long bytesPerMillisecond = Math.max(MIN_BYTES_PER_MILLISECOND, getFastestRate() / MAX_SLOWDOWN_FACTOR);
        long transferMillis = Math.min(countReceivedBytes(download) / bytesPerMillisecond, maxTransferMillis);
        // A reply that has stopped arriving was probably lost with its connection.
        return context.getNowMillis() - Math.min(download.requestMillis + transferMillis, download.progressMillis);
    }

    /** True if recent replies of f + 1 sources arrived slowly and none much faster, so the own link is the limit. */
    boolean isOwnLinkSlow() {
        long slowSourceCount = sources.stream()
                .filter(source -> context.getNowMillis() < source.slowUntilMillis
                        && source.slowBytesPerMillisecond * MAX_SLOWDOWN_FACTOR >= getFastestRate())
                .count();
        return slowSourceCount > context.cluster().getCommittee().getFaultBound();
    }

    /** Returns the downloads that have just become overdue. */
    List<Download> expireRequests() {
        downloads.forEach(this::measureTransfer);
        List<Download> expired = downloads.stream()
                .filter(download -> download.state == Download.State.AWAITING_REPLY
                        && computeWaitMillis(download, /* mayBeSlow= */ true) >= download.timeoutMillis)
                .toList();
        for (Download download : expired) {
            download.state = Download.State.OVERDUE;
            rateSource(download.peer, Outcome.FAILED);
        }
        downloads.removeAll(downloads.reversed().stream()
                .filter(download -> download.state == Download.State.OVERDUE)
                .skip(MAX_OVERDUE_DOWNLOADS)
                .toList());
        // Such a reply is lost.
        downloads.removeIf(download -> download.state == Download.State.OVERDUE
                && context.getNowMillis() - download.requestMillis > 2 * MAX_TRANSFER_MILLIS);
        return expired;
    }

    void finishDownload(Download download, Outcome outcome) {
        downloads.remove(download);
        rateSource(download.peer, outcome);
    }

    private void measureTransfer(Download download) {
        long nowMillis = context.getNowMillis();
        if (download.state == Download.State.AWAITING_REPLY
                && countReceivedBytes(download) >= download.progressBytes + ARRIVAL_BYTES) {
            download.progressBytes = countReceivedBytes(download);
            download.progressMillis = nowMillis;
            download.arrivalMillis = Math.min(download.arrivalMillis, nowMillis);
            if (nowMillis - download.arrivalMillis >= SLOW_TRANSFER_MILLIS) {
                Source source = sources.get(download.peer);
                source.slowBytesPerMillisecond = countReceivedBytes(download) / (nowMillis - download.arrivalMillis);
                source.slowUntilMillis = nowMillis + SLOW_LINK_WINDOW_MILLIS;
            }
        }
    }

    private void recordReplyTime(Download download) {
        long replyMillis = context.getNowMillis() - download.requestMillis;
        Source source = sources.get(download.peer);
        source.replyMillis = (source.replyMillis + replyMillis) / 2;
        // A short reply may pass a slow link as a burst, so it proves no higher rate than a longer one of its size.
        long bytesPerMillisecond = countReceivedBytes(download) / Math.max(replyMillis, INITIAL_REPLY_MILLIS);
        if (bytesPerMillisecond >= getFastestRate()) {
            fastestBytesPerMillisecond = bytesPerMillisecond;
            rateExpiryMillis = context.getNowMillis() + RATE_WINDOW_MILLIS;
        }
    }

    private long getFastestRate() {
        return context.getNowMillis() < rateExpiryMillis ? fastestBytesPerMillisecond : 0;
    }

    private long countReceivedBytes(Download download) {
        return Math.min(
                context.ports().network().getReceivedBulkBytes(download.peer) - download.initialReceivedBytes,
                MAX_REPLY_BYTES);
    }

    private void rateSource(int peer, Outcome outcome) {
        Source source = sources.get(peer);
        long penaltyMillis = Math.clamp(2 * source.backoffMillis, FIRST_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
        source.backoffMillis = outcome == Outcome.FAILED ? penaltyMillis : 0;
        source.availableMillis = context.getNowMillis() + source.backoffMillis;
        if (outcome != Outcome.SUPPLIED) {
            source.replyMillis = Math.max(source.replyMillis, INITIAL_REPLY_MILLIS + penaltyMillis);
        }
    }
}
