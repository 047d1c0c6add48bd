package org.nauset.consensus.ordering;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.port.TaskRunner;
import org.nauset.consensus.threshold.ShareCombiner;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.SigningContext;
import org.nauset.protocol.unit.UnitHeader;

/** The common random value of each round: the threshold signature over the round number, from the shares in units. */
public final class Beacon {
    private final SigningContext context;
    private final ShareCombiner combiner;
    private final IntSupplier prefetchRoundCount;
    private final NavigableMap<Long, ShareCombiner.Collector> collectors = new TreeMap<>();
    private final NavigableMap<Long, Bytes> values = new TreeMap<>();
    /** By round above highestNeededRound. Combining them all would queue useless work before that of a catch-up. */
    private final NavigableMap<Long, List<UnitHeader>> deferredHeaders = new TreeMap<>();

    private long lowestRound;
    private long highestNeededRound;

    /** @param prefetchRoundCount values are computed this far above a round that the orderer needs. It needs none while blocks are downloaded. */
    public Beacon(ClusterContext cluster, TaskRunner tasks, BitSet shareOffenders, IntSupplier prefetchRoundCount) {
        this.prefetchRoundCount = prefetchRoundCount;
        context = cluster.getEpochSigningContext();
        combiner = new ShareCombiner(cluster.getBeaconThresholdKey(), cluster.getSchemes(), tasks, shareOffenders);
    }

    /** Takes the share of an admitted unit. */
    public void addShare(UnitHeader header) {
        if (header.round() >= Math.max(lowestRound, highestNeededRound + 1)) {
            deferredHeaders
                    .computeIfAbsent(header.round(), _ -> new ArrayList<>())
                    .add(header);
        } else if (header.round() >= lowestRound) {
            collectors
                    .computeIfAbsent(header.round(), this::createCollector)
                    .addShare(header.creator(), header.beaconShare());
        }
    }

    public @Nullable Bytes findValue(long round) {
        prefetchValues(round);
        return values.get(round);
    }

    /** Starts to compute the values up to a few rounds above round. */
    public void prefetchValues(long round) {
        highestNeededRound = Math.max(highestNeededRound, round + prefetchRoundCount.getAsInt());
        while (!deferredHeaders.isEmpty() && deferredHeaders.firstKey() <= highestNeededRound) {
            deferredHeaders.pollFirstEntry().getValue().forEach(this::addShare);
        }
    }

    /** Forgets the rounds that no head above decidedHeight uses. */
    public void pruneDecided(long decidedHeight) {
        lowestRound = decidedHeight + 3;
        collectors.headMap(lowestRound).clear();
        values.headMap(lowestRound).clear();
        deferredHeaders.headMap(lowestRound).clear();
    }

    private ShareCombiner.Collector createCollector(long round) {
        return combiner.createCollector(
                UnitHeader.createBeaconMessage(context, round), value -> values.put(round, value));
    }
}
