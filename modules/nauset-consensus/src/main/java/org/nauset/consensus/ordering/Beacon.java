package org.nauset.consensus.ordering;

import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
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
    private final NavigableMap<Long, ShareCombiner.Collector> collectors = new TreeMap<>();
    private final NavigableMap<Long, Bytes> values = new TreeMap<>();
    private long lowestRound;

    public Beacon(ClusterContext cluster, TaskRunner tasks, BitSet shareOffenders) {
        context = cluster.getEpochSigningContext();
        combiner = new ShareCombiner(cluster.getBeaconThresholdKey(), cluster.getSchemes(), tasks, shareOffenders);
    }

    /** Takes the share of an admitted unit. */
    public void addShare(UnitHeader header) {
        if (header.round() >= lowestRound) {
            collectors
                    .computeIfAbsent(header.round(), this::createCollector)
                    .addShare(header.creator(), header.beaconShare());
        }
    }

    public @Nullable Bytes findValue(long round) {
        return values.get(round);
    }

    /** Forgets the rounds that no head above decidedHeight uses. */
    public void pruneDecided(long decidedHeight) {
        lowestRound = decidedHeight + 3;
        collectors.headMap(lowestRound).clear();
        values.headMap(lowestRound).clear();
    }

    private ShareCombiner.Collector createCollector(long round) {
        return combiner.createCollector(
                UnitHeader.createBeaconMessage(context, round), value -> values.put(round, value));
    }
}
