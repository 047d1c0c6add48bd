package org.nauset.consensus.fork;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.PendingUnit;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.protocol.unit.UnitReference;

/**
 * Permits a few units of a muted creator without a certificate, so that a fork normally needs no alert. The quota is open
 * from the muting until it is closed or the process ends. See docs/protocol.md#forks.
 */
final class VariantQuota {
    /** Per peer and forker. An honest peer pushes at most three units, and most of those are known. */
    static final int UNITS_PER_PEER = 4;
    /** Peers normally have the proof within this many rounds. Colluders could use further ones to relay new units. */
    private static final int ROUND_COUNT = 3;
    /** The forker chooses the proof's round, so it counts only this far above the known rounds and heights. */
    private static final int MAX_FORK_LEAD_ROUNDS = 16;

    private record Quota(
            long openedMillis, long highestRound, Multiset<Integer> chargedPeers, Set<UnitReference> units) {}

    private final CoreContext context;
    private final ForkRegistry forks;
    private final Map<Integer, Quota> quotasByForker = new HashMap<>();

    VariantQuota(CoreContext context, ForkRegistry forks) {
        this.context = context;
        this.forks = forks;
    }

    /** Call once, when the forker is muted. Its pending units, at most one per round, stay permitted. */
    public void openQuota(ForkProof proof, long highestRound, List<PendingUnit> pendingUnits) {
        int forker = proof.getForker();
        // A lagging validator must also accept the variants of the rounds that its peers have reached.
        long reachedRound = pendingUnits.stream()
                .map(PendingUnit::getReference)
                .collect(Collectors.toMap(UnitReference::creator, UnitReference::round, Math::max))
                .values()
                .stream()
                .sorted(Comparator.reverseOrder())
                .skip(context.cluster().getCommittee().getFaultBound())
                .findFirst()
                .orElse(0L);
        long forkRound = Math.min(proof.first().getHeader().round(), highestRound + MAX_FORK_LEAD_ROUNDS);
        long clusterRound = Math.max(highestRound, Math.max(reachedRound, forkRound));
        Quota quota =
                new Quota(context.getNowMillis(), clusterRound + ROUND_COUNT, HashMultiset.create(), new HashSet<>());
        pendingUnits.stream()
                .map(PendingUnit::getReference)
                .filter(unit -> unit.creator() == forker && unit.round() <= quota.highestRound())
                .forEach(quota.units()::add);
        quotasByForker.put(forker, quota);
    }

    /** Permits the unit if peer, which has sent it, has quota left. */
    public void chargeUnit(int peer, UnitReference unit) {
        Quota quota = quotasByForker.get(unit.creator());
        if (quota != null
                && !forks.isMuted(peer)
                && unit.round() <= quota.highestRound()
                && quota.chargedPeers().count(peer) < UNITS_PER_PEER
                && quota.units().add(unit)) {
            quota.chargedPeers().add(peer);
        }
    }

    public boolean isPermitted(UnitReference unit) {
        Quota quota = quotasByForker.get(unit.creator());
        return quota != null && quota.units().contains(unit);
    }

    boolean isOpen(int forker) {
        return quotasByForker.containsKey(forker);
    }

    boolean isOpenedAfter(int forker, long millis) {
        Quota quota = quotasByForker.get(forker);
        return quota != null && quota.openedMillis() > millis;
    }

    /** Also withdraws the permissions of pending units. */
    void closeQuota(int forker) {
        quotasByForker.remove(forker);
    }
}
