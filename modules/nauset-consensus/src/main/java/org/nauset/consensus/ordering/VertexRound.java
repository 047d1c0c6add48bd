package org.nauset.consensus.ordering;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.UnitReference;

/** The vertices of one round. */
final class VertexRound {
    static final int NO_INDEX = -1;

    final List<Vertex> vertices = new ArrayList<>();
    final BitSet creators = new BitSet();
    /** The vertices that a batch has reached, whether or not they were in that batch. */
    final BitSet visitedIndexes = new BitSet();

    // Each creator's first vertex is in arrays, because every unit looks up all of its parents.
    private final @Nullable Digest[] firstDigests;
    private final int[] firstIndexes;
    private final Map<Digest, Integer> variantIndexes = new HashMap<>();

    VertexRound(int validatorCount) {
        firstDigests = new Digest[validatorCount];
        firstIndexes = new int[validatorCount];
    }

    /** Returns NO_INDEX if the unit has not been added. */
    int findIndex(int creator, Digest digest) {
        return digest.equals(firstDigests[creator])
                ? firstIndexes[creator]
                : variantIndexes.getOrDefault(digest, NO_INDEX);
    }

    void addVertex(BatchUnit unit, BitSet strongParentIndexes, List<UnitReference> weakParents) {
        Vertex vertex = new Vertex(unit, vertices.size(), strongParentIndexes, weakParents);
        vertices.add(vertex);
        if (creators.get(vertex.getCreator())) {
            variantIndexes.put(unit.reference().digest(), vertex.index);
        } else {
            firstDigests[vertex.getCreator()] = unit.reference().digest();
            firstIndexes[vertex.getCreator()] = vertex.index;
        }
        creators.set(vertex.getCreator());
    }
}
