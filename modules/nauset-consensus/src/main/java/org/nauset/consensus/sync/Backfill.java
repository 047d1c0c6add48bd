package org.nauset.consensus.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.nauset.consensus.block.CertifiedChain;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.message.PeerStatus;
import org.nauset.consensus.port.BackfillStatus;
import org.nauset.consensus.port.HistoryGaps;
import org.nauset.consensus.port.ValidatorStore;
import org.nauset.consensus.sync.PeerPool.Outcome;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.genesis.Committee;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the old blocks that the store needs, whether a snapshot skipped them or damage destroyed them, and tells the store
 * which ones no peer supplies. Those are still requested from any peer that claims them. See journal/backfill.md.
 */
final class Backfill {
    private static final Logger LOGGER = LoggerFactory.getLogger(Backfill.class);

    /** How long a peer may fail to connect, or to supply what it claims, before backfill stops counting on it. */
    private static final long PEER_TIMEOUT_MILLIS = 10_000;

    private static final long ABSENCE_MILLIS = 5000;
    private static final int MAX_ABSENT_RANGE_COUNT = 256;
    private static final long WARNING_INTERVAL_MILLIS = 60_000;

    /** What a peer's replies have shown about its claim. */
    private static final class Supplier {
        /** When it first failed after its last block, or Long.MAX_VALUE. */
        long failingSinceMillis = Long.MAX_VALUE;

        boolean isDiscredited;
        /** The claimed heights that it has denied. They are requested again after ABSENCE_MILLIS without a denial. */
        LongRanges absentHeights = LongRanges.EMPTY;

        long absenceExpiryMillis = Long.MIN_VALUE;
        /** Each denial changes the end from which it is asked, because its report may omit a gap. */
        boolean isOrderReversed;

        boolean hasDenied;
    }

    private final CoreContext context;
    private final CertifiedChain chain;
    private final PeerHeights peerHeights;
    private final HistoryReports reports;
    private final PeerPool sources;
    private final BlockDownloads downloads;
    private final ValidatorStore store;
    private final List<Supplier> suppliers;

    private LongRanges unobtainableHeights = LongRanges.EMPTY;
    private BackfillStatus status = BackfillStatus.EMPTY;
    private long nextReviewMillis = Long.MIN_VALUE;
    /** Since when blocks have been missing while q - 1 peers were connected, or Long.MAX_VALUE. */
    private long searchingSinceMillis = Long.MAX_VALUE;

    private long nextWarningMillis = Long.MIN_VALUE;

    Backfill(
            CoreContext context,
            CertifiedChain chain,
            PeerHeights peerHeights,
            HistoryReports reports,
            PeerPool sources,
            BlockDownloads downloads) {
        this.context = context;
        this.chain = chain;
        this.peerHeights = peerHeights;
        this.reports = reports;
        this.sources = sources;
        this.downloads = downloads;
        store = context.ports().store();
        suppliers = Stream.generate(Supplier::new)
                .limit(context.getValidatorCount())
                .toList();
    }

    BackfillStatus getStatus() {
        return status;
    }

    void refreshStatus() {
        LongRanges missingHeights = selectCertified(store.getHistoryGaps().missingHeights());
        if (context.getNowMillis() >= nextReviewMillis) {
            nextReviewMillis = context.getNowMillis() + HistoryReports.REPORT_INTERVAL_MILLIS;
            setUnobtainableHeights(findUnobtainableHeights(missingHeights));
        }
        status = new BackfillStatus(
                store.getArchive().getStoredHeights(),
                missingHeights.subtract(unobtainableHeights),
                missingHeights.intersect(unobtainableHeights));
    }

    void startDownloads(int maxDownloadCount) {
        HistoryGaps gaps = store.getHistoryGaps();
        LongRanges neededHeights = selectCertified(gaps.archiveHeights().unite(gaps.logHeights()));
        if (neededHeights.isEmpty()) {
            return;
        }
        List<BlockDownload> running = sources.listDownloads(BlockDownload.class);
        for (BlockDownload download : running) {
            neededHeights = neededHeights.subtract(download.getHeights());
        }
        int downloadCount = running.size();
        for (PeerPool.Candidate candidate : sources.listCandidates()) {
            if (downloadCount >= maxDownloadCount) {
                return;
            }
            Supplier supplier = getSupplier(candidate.peer());
            LongRanges availableHeights = neededHeights
                    .intersect(reports.estimateHeights(candidate.peer(), candidate.status()))
                    .subtract(supplier.absentHeights);
            if (!availableHeights.isEmpty()) {
                // Peers prune the oldest blocks first, and retention would remove the oldest blocks of the log first.
                LongRanges archiveHeights = availableHeights.intersect(gaps.archiveHeights());
                BlockDownload download = archiveHeights.isEmpty()
                        ? createDownload(candidate.peer(), availableHeights, !supplier.isOrderReversed)
                        : createDownload(candidate.peer(), archiveHeights, supplier.isOrderReversed);
                downloads.sendRequest(download);
                neededHeights = neededHeights.subtract(download.getHeights());
                downloadCount++;
            }
        }
    }

    void recordOutcome(BlockDownload download, Outcome outcome) {
        long nowMillis = context.getNowMillis();
        Supplier supplier = getSupplier(download.peer);
        if (outcome == Outcome.SUPPLIED) {
            supplier.failingSinceMillis = Long.MAX_VALUE;
            supplier.isDiscredited = false;
            supplier.hasDenied = false;
            return;
        }
        supplier.failingSinceMillis = Math.min(supplier.failingSinceMillis, nowMillis);
        supplier.isDiscredited = nowMillis - supplier.failingSinceMillis >= PEER_TIMEOUT_MILLIS;
        if (outcome == Outcome.ABSENT) {
            supplier.hasDenied = true;
            supplier.absentHeights = supplier.absentHeights.unite(LongRanges.of(download.firstHeight));
            supplier.absenceExpiryMillis = nowMillis + ABSENCE_MILLIS;
            supplier.isOrderReversed = !supplier.isOrderReversed;
        }
    }

    /** The heights that the peers claim, unless their replies have discredited them. */
    LongRanges findClaimedHeights() {
        LongRanges heights = LongRanges.EMPTY;
        for (int peer = 0; peer < suppliers.size(); peer++) {
            PeerStatus peerStatus = peerHeights.findStatus(peer);
            if (peerStatus != null && !suppliers.get(peer).isDiscredited) {
                heights = heights.unite(reports.estimateHeights(peer, peerStatus));
            }
        }
        return heights;
    }

    void storeBlock(CertifiedBlock block) {
        store.storeBackfilledBlock(block);
    }

    private Supplier getSupplier(int peer) {
        Supplier supplier = suppliers.get(peer);
        if (context.getNowMillis() >= supplier.absenceExpiryMillis
                || supplier.absentHeights.listRanges().size() > MAX_ABSENT_RANGE_COUNT) {
            supplier.absentHeights = LongRanges.EMPTY;
            supplier.isOrderReversed = false;
        }
        return supplier;
    }

    private LongRanges selectCertified(LongRanges heights) {
        return heights.isEmpty() ? heights : heights.intersect(LongRanges.of(1, chain.getCertifiedHeight()));
    }

    private BlockDownload createDownload(int peer, LongRanges heights, boolean isNewestFirst) {
        LongRanges.Range range = isNewestFirst
                ? heights.listRanges().getLast()
                : heights.listRanges().getFirst();
        int blockCount = (int) Math.min(range.last() - range.first() + 1, downloads.getMaxBlockCount());
        long firstHeight = isNewestFirst ? range.last() - blockCount + 1 : range.first();
        return new BlockDownload(peer, firstHeight, blockCount, /* isBackfill= */ true);
    }

    /** A height is obtainable if f + 1 peers claim it, or one that is not discredited. So liars cannot keep backfill open. */
    private LongRanges findUnobtainableHeights(LongRanges missingHeights) {
        Committee committee = context.cluster().getCommittee();
        if (missingHeights.isEmpty() || peerHeights.getClaimCount() < committee.getQuorumSize() - 1) {
            searchingSinceMillis = Long.MAX_VALUE;
            return LongRanges.EMPTY;
        }
        searchingSinceMillis = Math.min(searchingSinceMillis, context.getNowMillis());
        if (peerHeights.getClaimCount() < committee.getValidatorCount() - (context.getOwnIndex() < 0 ? 0 : 1)
                && context.getNowMillis() - searchingSinceMillis < PEER_TIMEOUT_MILLIS) {
            return missingHeights.intersect(unobtainableHeights);
        }
        LongRanges unclaimedHeights = missingHeights.intersect(LongRanges.of(1, peerHeights.getClusterHeight()));
        List<LongRanges> doubtfulClaims = new ArrayList<>();
        for (int peer = 0; peer < suppliers.size(); peer++) {
            PeerStatus peerStatus = peerHeights.findStatus(peer);
            LongRanges claim = peerStatus == null ? LongRanges.EMPTY : reports.estimateHeights(peer, peerStatus);
            if (!suppliers.get(peer).isDiscredited) {
                unclaimedHeights = unclaimedHeights.subtract(claim);
            } else if (reports.findReport(peer) != null || !suppliers.get(peer).hasDenied) {
                doubtfulClaims.add(claim);
            }
        }
        return unclaimedHeights.subtract(
                HistoryReports.findCommonHeights(doubtfulClaims, committee.getFaultBound() + 1));
    }

    private void setUnobtainableHeights(LongRanges heights) {
        if (!unobtainableHeights.containsAll(heights) && context.getNowMillis() >= nextWarningMillis) {
            nextWarningMillis = context.getNowMillis() + WARNING_INTERVAL_MILLIS;
            LOGGER.warn(
                    "no connected peer supplies blockCount={} from height={} to {}",
                    heights.countValues(),
                    heights.getFirst(),
                    heights.getLast());
        }
        if (!heights.equals(unobtainableHeights)) {
            unobtainableHeights = heights;
            store.setUnobtainableHeights(heights);
        }
    }
}
