package org.nauset.consensus.ordering;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.ordering.CandidateElection.Vote;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.UnitReference;

/** Elects the head of each round and collects its batch. model/ordering.py is the specification. */
public final class Orderer {
    private static final Bytes PRIORITY_TAG = Bytes.wrap("priority".getBytes(StandardCharsets.US_ASCII));
    private static final Bytes COIN_TAG = Bytes.wrap("coin".getBytes(StandardCharsets.US_ASCII));
    private static final int FIRST_COMMON_VOTE_DISTANCE = 4;

    private final int validatorCount;
    private final int quorumSize;
    private final String fixedVotes;
    private final OrderingHistory history;
    private final LongFunction<@Nullable Bytes> beacons;
    private final NavigableMap<Long, VertexRound> rounds = new TreeMap<>();

    // The state of the election for headRound; candidates holds those not yet rejected, in priority order.
    private long headRound;
    private List<Digest> priorities = List.of();
    private final Deque<Vertex> candidates = new ArrayDeque<>();
    private @Nullable CandidateElection election;
    private long coinDecisionCount;

    /** @param beacons the beacon of a round, or null while it is unknown */
    public Orderer(
            int validatorCount, String fixedVotes, OrderingHistory history, LongFunction<@Nullable Bytes> beacons) {
        this.validatorCount = validatorCount;
        this.quorumSize = Genesis.computeQuorumSize(validatorCount);
        this.fixedVotes = fixedVotes;
        this.history = history;
        this.beacons = beacons;
    }

    /**
     * Adds a unit of round 1 or higher, after each of its parents that is neither ordered nor pruned.
     *
     * @param strongParentDigests in ascending order of creator
     */
    public void addUnit(BatchUnit unit, List<Digest> strongParentDigests, List<UnitReference> weakParents) {
        long round = unit.reference().round();
        BitSet strongParentIndexes = new BitSet(validatorCount);
        VertexRound parentRound = rounds.get(round - 1);
        if (parentRound != null) {
            int creator = -1;
            for (Digest digest : strongParentDigests) {
                creator = unit.strongParentCreators().nextSetBit(creator + 1);
                int index = parentRound.findIndex(creator, digest);
                if (index != VertexRound.NO_INDEX) {
                    strongParentIndexes.set(index);
                }
            }
        }
        rounds.computeIfAbsent(round, _ -> new VertexRound(validatorCount))
                .addVertex(unit, strongParentIndexes, weakParents);
    }

    /** Returns the batch of the round after the history's height and appends it there, or null if it is undecided. */
    public @Nullable List<BatchUnit> pollBatch() {
        if (headRound != history.getHeight() + 1 && !startHeadRound(history.getHeight() + 1)) {
            return null;
        }
        Vertex head = electHead();
        if (head == null) {
            return null;
        }
        List<BatchUnit> batch = collectBatch(head);
        history.appendBatch(batch);
        return batch;
    }

    public void pruneBelow(long floorRound) {
        rounds.headMap(floorRound).clear();
    }

    public long getCoinDecisionCount() {
        return coinDecisionCount;
    }

    /** With a quorum at round + 2, every unit of round that has not been added is already rejected. */
    private boolean startHeadRound(long round) {
        Bytes beacon = findBeacon(round + 2);
        if (beacon == null) {
            return false;
        }
        headRound = round;
        election = null;
        priorities = IntStream.range(0, validatorCount)
                .mapToObj(creator -> Digest.computeSha256(
                        PRIORITY_TAG,
                        new ByteWriter(64)
                                .writeFixedBytes(beacon)
                                .writeUnsignedShort(creator)
                                .toBytes()))
                .toList();
        BitSet firstTier = history.selectFirstTier(priorities);
        candidates.clear();
        getRound(round).vertices.stream()
                .sorted(Comparator.comparing((Vertex vertex) -> !firstTier.get(vertex.getCreator()))
                        .thenComparing(vertex -> vertex.unit, createPriorityOrder()))
                .forEachOrdered(candidates::add);
        return true;
    }

    private @Nullable Vertex electHead() {
        while (!candidates.isEmpty()) {
            if (election == null) {
                election = new CandidateElection(candidates.getFirst(), quorumSize, rounds, this::getCommonVote);
            }
            Vote decision = election.countVotes();
            if (decision == Vote.UNKNOWN) {
                return null;
            }
            if (election.getDecisionDistance() + 1 >= FIRST_COMMON_VOTE_DISTANCE + fixedVotes.length()) {
                coinDecisionCount++;
            }
            election = null;
            Vertex candidate = candidates.removeFirst();
            if (decision == Vote.YES) {
                return candidate;
            }
        }
        throw new IllegalStateException("every candidate of round=" + headRound + " was rejected");
    }

    private Vote getCommonVote(int distance) {
        int fixedIndex = distance - FIRST_COMMON_VOTE_DISTANCE;
        if (fixedIndex < fixedVotes.length()) {
            return fixedVotes.charAt(fixedIndex) == '1' ? Vote.YES : Vote.NO;
        }
        Bytes beacon = findBeacon(headRound + distance + 1);
        if (beacon == null) {
            return Vote.UNKNOWN;
        }
        long firstByte = Digest.computeSha256(COIN_TAG, beacon).word0() >>> 56;
        return (firstByte & 1) == 1 ? Vote.YES : Vote.NO;
    }

    private @Nullable Bytes findBeacon(long round) {
        VertexRound vertexRound = rounds.get(round);
        return vertexRound != null && vertexRound.creators.cardinality() >= quorumSize ? beacons.apply(round) : null;
    }

    private List<BatchUnit> collectBatch(Vertex head) {
        long lowestRound = history.computeFloor(history.getHeight());
        List<BatchUnit> batch = new ArrayList<>();
        Deque<Vertex> stack = new ArrayDeque<>();
        visitVertex(getRound(head.getRound()), head.index, stack);
        while (!stack.isEmpty()) {
            Vertex vertex = stack.pop();
            batch.add(vertex.unit);
            if (vertex.getRound() > lowestRound && !vertex.strongParentIndexes.isEmpty()) {
                VertexRound parentRound = getRound(vertex.getRound() - 1);
                BitSet unvisitedIndexes = (BitSet) vertex.strongParentIndexes.clone();
                unvisitedIndexes.andNot(parentRound.visitedIndexes);
                for (int index = unvisitedIndexes.nextSetBit(0);
                        index >= 0;
                        index = unvisitedIndexes.nextSetBit(index + 1)) {
                    visitVertex(parentRound, index, stack);
                }
            }
            for (UnitReference parent : vertex.weakParents) {
                if (parent.round() >= lowestRound && !history.isOrdered(parent)) {
                    VertexRound parentRound = getRound(parent.round());
                    visitVertex(parentRound, parentRound.findIndex(parent.creator(), parent.digest()), stack);
                }
            }
        }
        batch.sort(createPriorityOrder());
        return batch;
    }

    private void visitVertex(VertexRound round, int index, Deque<Vertex> stack) {
        Vertex vertex = round.vertices.get(index);
        if (!round.visitedIndexes.get(index) && !history.isOrdered(vertex.unit.reference())) {
            stack.push(vertex);
        }
        round.visitedIndexes.set(index);
    }

    private Comparator<BatchUnit> createPriorityOrder() {
        return Comparator.comparing(
                BatchUnit::reference,
                Comparator.comparingLong(UnitReference::round)
                        .thenComparing(reference -> priorities.get(reference.creator()))
                        .thenComparing(UnitReference::digest));
    }

    private VertexRound getRound(long round) {
        VertexRound vertexRound = rounds.get(round);
        if (vertexRound == null) {
            throw new IllegalStateException("round=" + round + " has no units at headRound=" + headRound);
        }
        return vertexRound;
    }
}
