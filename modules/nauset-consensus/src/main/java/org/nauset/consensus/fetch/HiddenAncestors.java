package org.nauset.consensus.fetch;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.FetchRequest;
import org.nauset.protocol.unit.UnitReference;

/**
 * Finds the ancestors that a request's holdings cannot show as missing, because they lie below their creators' newest units. Sent one per
 * request and newest first, a long chain of them would never fit into the requester's pending units.
 */
final class HiddenAncestors {
    private final UnitGraph graph;

    /** By peer, the last unit of its previous reply. Its holdings do not show that progress either. */
    private final Map<Integer, UnitReference> lastSentUnits = new HashMap<>();

    HiddenAncestors(UnitGraph graph) {
        this.graph = graph;
    }

    /** The next uncertified ancestors of anchor that peer has not linked. It is empty unless peer has had to fetch anchor itself. */
    NavigableMap<UnitReference, AdmittedUnit> collectUnits(int peer, AdmittedUnit anchor, FetchRequest request) {
        UnitReference reference = anchor.getReference();
        if (reference.round() > request.holdings().get(reference.creator()).newestRound()
                || graph.countUnits(reference.round(), reference.creator()) > 1) {
            return new TreeMap<>();
        }
        AdmittedUnit newest = graph.findFirstUnit(graph.getNewestRound(peer), peer);
        NavigableMap<UnitReference, AdmittedUnit> units = collectUncertifiedAncestors(
                anchor,
                newest == null
                        ? Set.of()
                        : collectUncertifiedAncestors(newest, Set.of()).keySet());
        UnitReference lastSent = lastSentUnits.remove(peer);
        return lastSent == null || units.higherKey(lastSent) == null ? units : units.tailMap(lastSent, false);
    }

    void recordSentUnit(int peer, UnitReference unit) {
        lastSentUnits.put(peer, unit);
    }

    private NavigableMap<UnitReference, AdmittedUnit> collectUncertifiedAncestors(
            AdmittedUnit descendant, Set<UnitReference> excluded) {
        NavigableMap<UnitReference, AdmittedUnit> ancestors = new TreeMap<>();
        Deque<AdmittedUnit> stack = new ArrayDeque<>(Set.of(descendant));
        while (!stack.isEmpty()) {
            AdmittedUnit child = stack.pop();
            for (UnitReference reference : child.getHeader().listParents(child.getStrongParentDigests())) {
                AdmittedUnit parent = graph.findUnit(reference);
                if (parent != null
                        && !parent.isCertified()
                        && !excluded.contains(reference)
                        && ancestors.putIfAbsent(reference, parent) == null) {
                    stack.push(parent);
                }
            }
        }
        return ancestors;
    }
}
