package org.nauset.consensus.sync;

import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.LagNotice;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.protocol.genesis.Committee;

/** The heights that peers claim in their statuses. Claims choose what to request and to keep; only checkpoints prove content. */
public final class PeerHeights {
    /** Several status intervals. */
    private static final long CLAIM_TIMEOUT_MILLIS = 3000;

    private record Claim(PeerStatus status, long receivedMillis) {}

    private static final BinaryOperator<Claim> HIGHER_CLAIM = BinaryOperator.maxBy(
            Comparator.comparingLong(claim -> claim.status().certifiedHeight()));

    private final CoreContext context;
    private final Map<Integer, Claim> notices = new TreeMap<>();
    private final Map<Integer, Claim> claims = new TreeMap<>();
    /** By peer. These do not expire, because a status may be queued behind seconds of units. */
    private final long[] lastClaimedHeights;

    /** The highest claim since the last refresh. */
    private long newestClaimedHeight;

    private long clusterHeight;
    private long announcedHeight;
    private long quorumHeight;
    private long highestHeight;
    private long confirmedHeight;
    private long replicatedHeight;

    public PeerHeights(CoreContext context) {
        this.context = context;
        lastClaimedHeights = new long[context.getValidatorCount()];
    }

    public void recordStatus(int peer, PeerStatus status) {
        lastClaimedHeights[peer] = status.certifiedHeight();
        newestClaimedHeight = Math.max(newestClaimedHeight, status.certifiedHeight());
        claims.put(peer, new Claim(status, context.getNowMillis()));
    }

    public void recordNotice(int peer, LagNotice notice) {
        notices.put(peer, new Claim(notice.status(), context.getNowMillis()));
    }

    boolean hasNewClaimAbove(long height) {
        return newestClaimedHeight > height;
    }

    /**
     * Forgets silent peers and recomputes the heights.
     *
     * @param usesNotices if false, only the announced height counts them, so that no block is downloaded whose units are queued
     */
    void refreshHeights(boolean usesNotices) {
        newestClaimedHeight = 0;
        long expiryMillis = context.getNowMillis() - CLAIM_TIMEOUT_MILLIS;
        claims.values().removeIf(claim -> claim.receivedMillis() < expiryMillis);
        notices.values().removeIf(notice -> notice.receivedMillis() < expiryMillis);
        Map<Integer, Claim> highestClaims = usesNotices ? claims : new TreeMap<>(claims);
        notices.forEach((peer, notice) -> highestClaims.merge(peer, notice, HIGHER_CLAIM));
        Committee committee = context.cluster().getCommittee();
        announcedHeight =
                getHeightByRank(sortClaims(highestClaims, PeerStatus::certifiedHeight), committee.getFaultBound() + 1);
        long[] heights = sortClaims(claims, PeerStatus::certifiedHeight);
        highestHeight = getHeightByRank(heights, 1);
        clusterHeight = getHeightByRank(heights, committee.getFaultBound() + 1);
        long[] connectedHeights = IntStream.range(0, lastClaimedHeights.length)
                .filter(peer -> peer != context.getOwnIndex()
                        && (claims.containsKey(peer)
                                || context.ports().network().getSendCapacityBytes(peer) > 0))
                .mapToLong(peer -> lastClaimedHeights[peer])
                .sorted()
                .toArray();
        quorumHeight = getHeightByRank(connectedHeights, committee.getQuorumSize());
        long[] snapshotHeights = sortClaims(claims, PeerStatus::snapshotHeight);
        confirmedHeight = getHeightByRank(snapshotHeights, committee.getFaultBound() + 1);
        replicatedHeight = getHeightByRank(snapshotHeights, committee.getQuorumSize() - 1);
    }

    /**
     * The snapshot height that f + 1 peers claim. Only blocks up to it may be skipped: then the first honest validator to
     * skip a block has an honest peer that stores it durably.
     */
    long getConfirmedHeight() {
        return confirmedHeight;
    }

    /**
     * The snapshot height that q - 1 peers claim. Retention may remove only blocks up to it: with this validator, f + 1
     * honest ones can then confirm a snapshot to any peer that lacks those blocks.
     */
    public long getReplicatedHeight() {
        return replicatedHeight;
    }

    /** The (f + 1)-th highest claim, which a live honest peer has reached. */
    public long getClusterHeight() {
        return clusterHeight;
    }

    /** Like {@link #getClusterHeight}, but including the notices that have overtaken queued statuses. */
    long getAnnouncedHeight() {
        return announcedHeight;
    }

    /** The q-th highest claim. A status follows its sender's earlier units, so q creators' units have arrived up to it. */
    long getQuorumHeight() {
        return quorumHeight;
    }

    /** The number of peers with a recent status. */
    int getClaimCount() {
        return claims.size();
    }

    long getHighestHeight() {
        return highestHeight;
    }

    public @Nullable PeerStatus findStatus(int peer) {
        Claim claim = claims.get(peer);
        return claim == null ? null : claim.status();
    }

    private static long[] sortClaims(Map<Integer, Claim> claims, ToLongFunction<PeerStatus> heightGetter) {
        return claims.values().stream()
                .map(Claim::status)
                .mapToLong(heightGetter)
                .sorted()
                .toArray();
    }

    /** Rank 1 is the highest. Returns 0 if there are fewer heights. */
    private static long getHeightByRank(long[] sortedHeights, int rank) {
        return rank > sortedHeights.length ? 0 : sortedHeights[sortedHeights.length - rank];
    }
}
