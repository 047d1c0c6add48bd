package org.nauset.simulator.dag;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.nauset.consensus.ordering.Orderer;
import org.nauset.consensus.ordering.OrderingHistory;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.UnitReference;

/**
 * One output line of model/generate_scenarios.py.
 *
 * @param beacons in hexadecimal, by round
 * @param units in topological order, starting with the implicit units of round 0
 */
@JsonIgnoreProperties({"seed", "expected_batches"})
public record DagScenario(int validatorCount, int gcDepth, String fixedVotes, List<String> beacons, List<Node> units) {
    /** A unit. Its parents are indexes into the scenario's units. */
    public record Node(int creator, long round, String digest, List<Integer> strongParents, List<Integer> weakParents) {
        UnitReference toReference() {
            return new UnitReference(creator, round, Digest.decode(Bytes.parseHex(digest)));
        }

        List<Integer> listParents() {
            return Stream.concat(strongParents.stream(), weakParents.stream()).toList();
        }
    }

    public DagScenario {
        MalformedException.checkRange("validator_count", validatorCount, 1, Genesis.MAX_VALIDATOR_COUNT);
        MalformedException.checkRange("gc_depth", gcDepth, 1, Integer.MAX_VALUE);
        for (int index = 0; index < units.size(); index++) {
            Node node = units.get(index);
            MalformedException.checkRange("creator", node.creator(), 0, validatorCount - 1L);
            MalformedException.checkRange("round", node.round(), 0, beacons.size() - 1L);
            for (int parent : node.listParents()) {
                MalformedException.checkRange("parent index", parent, 0, index - 1L);
            }
        }
    }

    /** Returns the batches as unit indexes, with the units delivered in the listed order. */
    public List<List<Integer>> computeBatches() {
        return computeBatches(IntStream.range(0, units.size()).boxed().toList());
    }

    /** @param deliveryOrder unit indexes, each after those of its parents */
    List<List<Integer>> computeBatches(List<Integer> deliveryOrder) {
        List<UnitReference> references = units.stream().map(Node::toReference).toList();
        Map<UnitReference, Integer> indexes = new HashMap<>();
        OrderingHistory history = new OrderingHistory(validatorCount, gcDepth, validatorCount, 0);
        Orderer orderer = new Orderer(
                validatorCount, fixedVotes, history, round -> Bytes.parseHex(beacons.get(Math.toIntExact(round))));
        List<List<Integer>> batches = new ArrayList<>();
        for (int index : deliveryOrder) {
            Node node = units.get(index);
            if (node.round() < history.computeFloor(history.getHeight())) {
                continue;
            }
            indexes.put(references.get(index), index);
            BitSet strongParentCreators = new BitSet();
            node.strongParents()
                    .forEach(
                            parent -> strongParentCreators.set(units.get(parent).creator()));
            orderer.addUnit(
                    new BatchUnit(references.get(index), 0, strongParentCreators),
                    node.strongParents().stream()
                            .map(references::get)
                            .sorted()
                            .map(UnitReference::digest)
                            .toList(),
                    node.weakParents().stream().map(references::get).toList());
            for (List<BatchUnit> batch; (batch = orderer.pollBatch()) != null; ) {
                batches.add(batch.stream()
                        .map(BatchUnit::reference)
                        .map(indexes::get)
                        .toList());
                orderer.pruneBelow(history.computeFloor(history.getHeight()));
                history.pruneBelow(history.computeFloor(history.getHeight()));
            }
        }
        return batches;
    }
}
