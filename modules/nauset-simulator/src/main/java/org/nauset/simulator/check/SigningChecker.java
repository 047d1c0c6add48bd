package org.nauset.simulator.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.unit.SignedHeader;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.simulator.engine.InvariantViolation;

/** Checks the units that honest validators send in one epoch, across all of their processes. */
public final class SigningChecker {
    private final List<NavigableMap<Long, Digest>> digestsByCreator = new ArrayList<>();
    /** linkedRounds[v][c] is the highest round of c's units that v has linked since it last lost its disk. */
    private final long[][] linkedRounds;

    public SigningChecker(int validatorCount) {
        for (int index = 0; index < validatorCount; index++) {
            digestsByCreator.add(new TreeMap<>());
        }
        linkedRounds = new long[validatorCount][validatorCount];
    }

    /** Returns true if the creator has not sent this unit before. */
    public boolean checkSentUnit(SignedHeader signedHeader) {
        UnitReference reference = signedHeader.getReference();
        NavigableMap<Long, Digest> digests = digestsByCreator.get(reference.creator());
        Digest previous = digests.putIfAbsent(reference.round(), reference.digest());
        if (previous != null) {
            if (!previous.equals(reference.digest())) {
                throw new InvariantViolation("no_equivocation", reference + " follows digest=" + previous);
            }
            return false;
        }
        if (digests.size() > LedgerChecker.RETAINED_HEIGHT_COUNT) {
            digests.pollFirstEntry();
        }
        BitSet parents = signedHeader.getHeader().strongParentCreators();
        for (int parent = parents.nextSetBit(0); parent >= 0; parent = parents.nextSetBit(parent + 1)) {
            linkedRounds[reference.creator()][parent] = reference.round() - 1;
        }
        return true;
    }

    /** 0 if creator has sent no unit. */
    public long getHighestSentRound(int creator) {
        NavigableMap<Long, Digest> digests = digestsByCreator.get(creator);
        return digests.isEmpty() ? 0 : digests.lastKey();
    }

    public void recordDiskLoss(int validatorIndex) {
        Arrays.fill(linkedRounds[validatorIndex], 0);
    }

    /** The other honest validators that have durably stored a unit of creator above round. */
    public long countHolders(int creator, long round) {
        return IntStream.range(0, linkedRounds.length)
                .filter(holder -> holder != creator && linkedRounds[holder][creator] > round)
                .count();
    }
}
