package org.nauset.consensus.sync;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.PeerMessage;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.protocol.genesis.Genesis;

/** Rates peers as sources of bulk data. Each has at most one open download; one that lies or stalls is set aside. */
final class SyncSources {
    static final long REQUEST_TIMEOUT_MILLIS = 3000;

    /** Assumed for an untried peer: slower than a good source, so good ones are kept. */
    private static final long INITIAL_REPLY_MILLIS = 400;

    private static final long FIRST_BACKOFF_MILLIS = 500;
    private static final long MAX_BACKOFF_MILLIS = 16_000;

    private static final class Source {
        long replyMillis = INITIAL_REPLY_MILLIS;
        long backoffMillis;
        long availableMillis = Long.MIN_VALUE;
        long requestId;
        long requestMillis;
        long deadlineMillis;
        boolean isBusy;
        /** Backfill asks for no height up to this one until absentUntilMillis. */
        long absentHeight;

        long absentUntilMillis = Long.MIN_VALUE;
    }

    private final CoreContext context;
    private final PeerHeights peerHeights;
    private final List<Source> sources;
    private final long continuationTimeoutMillis;

    private long nextRequestId;

    SyncSources(CoreContext context, PeerHeights peerHeights) {
        this.context = context;
        this.peerHeights = peerHeights;
        sources =
                Stream.generate(Source::new).limit(context.getValidatorCount()).toList();
        continuationTimeoutMillis = computeContinuationTimeoutMillis(context.getValidatorCount());
        nextRequestId = context.settings().randomSeed();
    }

    /** A timeout discards the earlier parts of a block or snapshot, so a later part may also wait for the source's budget. */
    static long computeContinuationTimeoutMillis(int validatorCount) {
        return REQUEST_TIMEOUT_MILLIS
                + SyncServer.computeMaxWaitMillis(validatorCount, Genesis.computeFaultBound(validatorCount));
    }

    record Candidate(int peer, PeerStatus status) {}

    /** The idle peers, fastest first. Ties start after the own index, so that lagging validators ask different peers. */
    List<Candidate> listCandidates() {
        List<Candidate> candidates = new ArrayList<>();
        for (int offset = 1; offset < sources.size(); offset++) {
            int peer = (context.getOwnIndex() + offset) % sources.size();
            PeerStatus status = peerHeights.findStatus(peer);
            Source source = sources.get(peer);
            if (status != null && !source.isBusy && context.getNowMillis() >= source.availableMillis) {
                candidates.add(new Candidate(peer, status));
            }
        }
        candidates.sort(Comparator.comparingLong(candidate -> sources.get(candidate.peer()).replyMillis));
        return candidates;
    }

    void sendRequest(int peer, LongFunction<PeerMessage> requestFactory) {
        Source source = sources.get(peer);
        source.deadlineMillis =
                context.getNowMillis() + (source.isBusy ? continuationTimeoutMillis : REQUEST_TIMEOUT_MILLIS);
        source.isBusy = true;
        source.requestId = nextRequestId++;
        source.requestMillis = context.getNowMillis();
        context.ports().network().send(peer, requestFactory.apply(source.requestId));
    }

    /** Returns true, once, for the reply to the peer's open request. */
    boolean acceptReply(int peer, long requestId) {
        Source source = sources.get(peer);
        if (!source.isBusy || source.requestId != requestId) {
            return false;
        }
        source.requestId = nextRequestId++;
        source.replyMillis = (source.replyMillis + context.getNowMillis() - source.requestMillis) / 2;
        return true;
    }

    boolean isOverdue(int peer) {
        return context.getNowMillis() >= sources.get(peer).deadlineMillis;
    }

    /** The peer has a gap at height too. It may hold later blocks, so it stays available but sorts after good sources. */
    void recordAbsentBlock(int peer, long height) {
        Source source = sources.get(peer);
        source.isBusy = false;
        source.replyMillis = Math.max(source.replyMillis, INITIAL_REPLY_MILLIS + FIRST_BACKOFF_MILLIS);
        source.absentHeight = height;
        source.absentUntilMillis = context.getNowMillis() + MAX_BACKOFF_MILLIS;
    }

    /** The lowest height that backfill should request from candidate. */
    long getFirstBackfillHeight(Candidate candidate) {
        Source source = sources.get(candidate.peer());
        return Math.max(
                candidate.status().firstRetainedHeight(),
                context.getNowMillis() < source.absentUntilMillis ? source.absentHeight + 1 : 1);
    }

    void finishDownload(int peer, boolean isSuccessful) {
        Source source = sources.get(peer);
        source.isBusy = false;
        source.backoffMillis =
                isSuccessful ? 0 : Math.clamp(2 * source.backoffMillis, FIRST_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
        source.availableMillis = context.getNowMillis() + source.backoffMillis;
        if (!isSuccessful) {
            source.replyMillis = Math.max(source.replyMillis, INITIAL_REPLY_MILLIS + source.backoffMillis);
        }
    }
}
