package org.nauset.consensus.ordering;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.collection.SlotTable;
import org.nauset.protocol.block.BatchUnit;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.encoding.ByteReader;
import org.nauset.protocol.encoding.ByteWriter;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.unit.UnitReference;

/** The replicated state that follows from the batches alone: ordered units, timestamps and the creator ranking. */
public final class OrderingHistory {
    private final int gcDepth;
    private final long startHeight;
    /** Block time is the timestamp of this rank, where 1 is the highest. */
    private final int timestampRank;

    private final SlotTable<BatchUnit> orderedUnits;
    private final long[] timestampsMillis;
    private final long[] newestRounds;
    private final CreatorRanking ranking;
    private long height;

    public OrderingHistory(int validatorCount, int gcDepth, int priorityTierSize, long startTimestampMillis) {
        this(validatorCount, gcDepth, priorityTierSize, startTimestampMillis, 0, validatorCount / 2 + 1);
    }

    /** The empty history at the start of epoch. */
    public OrderingHistory(Epoch epoch) {
        this(
                epoch.committee().getValidatorCount(),
                epoch.committee().parameters().gcDepth(),
                epoch.committee().parameters().priorityTierSize(),
                epoch.startTimestampMillis(),
                epoch.startHeight(),
                epoch.committee().getRules().datesBlocksByFaultBound()
                        ? epoch.committee().getFaultBound() + 1
                        : epoch.committee().getValidatorCount() / 2 + 1);
    }

    private OrderingHistory(
            int validatorCount,
            int gcDepth,
            int priorityTierSize,
            long startTimestampMillis,
            long startHeight,
            int timestampRank) {
        this.timestampRank = timestampRank;
        this.gcDepth = gcDepth;
        this.startHeight = startHeight;
        height = startHeight;
        orderedUnits = new SlotTable<>(validatorCount);
        timestampsMillis = new long[validatorCount];
        Arrays.fill(timestampsMillis, startTimestampMillis);
        newestRounds = new long[validatorCount];
        ranking = new CreatorRanking(validatorCount, priorityTierSize);
    }

    /** The height of the last batch, which is the round of its head. */
    public long getHeight() {
        return height;
    }

    /** The round of the epoch's implicit units. */
    public long getStartHeight() {
        return startHeight;
    }

    /** The lowest round that a batch above blockHeight can contain. */
    public long computeFloor(long blockHeight) {
        return Math.max(startHeight + 1, blockHeight + 1 - gcDepth);
    }

    public void appendBatch(List<BatchUnit> batch) {
        height++;
        batch.forEach(this::addUnit);
        // Nearly all timely units of round height - 2 are ordered by now. The second bound keeps it within the
        // snapshot.
        long voterRound = Math.max(height - 2, height + 1 - gcDepth);
        if (voterRound > startHeight + 1) {
            ranking.recordSupport(orderedUnits.listValues(voterRound, voterRound));
        }
    }

    public boolean isOrdered(UnitReference reference) {
        return orderedUnits.findValue(reference, BatchUnit::reference) != null;
    }

    /** The digest of one ordered unit in the slot. */
    public @Nullable Digest findDigest(long round, int creator) {
        BatchUnit unit = orderedUnits.findFirst(round, creator);
        return unit == null ? null : unit.reference().digest();
    }

    /** A lower bound on the round of creator's newest ordered unit, exact at or above the floor. */
    public long getNewestRound(int creator) {
        return newestRounds[creator];
    }

    /** The time of the last batch's block. */
    public long computeTimestampMillis() {
        return selectBlockMillis(timestampsMillis);
    }

    /** The time of a block, given each validator's highest ordered timestamp. f liars cannot move it past the honest ones. */
    public long selectBlockMillis(long[] millisByValidator) {
        return selectMillisByRank(millisByValidator, timestampRank);
    }

    /** The latest time that rank of the validators' values have reached. */
    public static long selectMillisByRank(long[] millisByValidator, int rank) {
        long[] sorted = millisByValidator.clone();
        Arrays.sort(sorted);
        return sorted[sorted.length - rank];
    }

    /** @param priorities a random value for each creator, which breaks ties */
    public BitSet selectFirstTier(List<Digest> priorities) {
        return ranking.selectFirstTier(priorities);
    }

    public void pruneBelow(long floorRound) {
        orderedUnits.removeBelow(floorRound);
    }

    /** Writes the same bytes on every validator at this height, whatever its floor. */
    public void writeSnapshot(ByteWriter writer) {
        writer.writeLong(height);
        Arrays.stream(timestampsMillis).forEach(writer::writeLong);
        ranking.writeSnapshot(writer);
        List<BatchUnit> units = orderedUnits.listValues(computeFloor(height), height);
        BatchUnit.writeBatch(units, writer);
    }

    /** Throws MalformedException if the snapshot lacks a creator's highest ordered timestamp, and so is of another chain. */
    public void readSnapshot(ByteReader reader) {
        height = MalformedException.checkRange("height", reader.readLong(), 1, ByteReader.MAX_COUNTER);
        Arrays.setAll(
                timestampsMillis,
                creator -> MalformedException.checkRange(
                        "timestampMillis of creator=" + creator,
                        reader.readLong(),
                        timestampsMillis[creator],
                        Long.MAX_VALUE));
        ranking.readSnapshot(reader);
        orderedUnits.removeBelow(Long.MAX_VALUE);
        for (BatchUnit unit : BatchUnit.readBatch(reader)) {
            MalformedException.checkRange("creator", unit.reference().creator(), 0, newestRounds.length - 1L);
            addUnit(unit);
        }
    }

    private void addUnit(BatchUnit unit) {
        int creator = unit.reference().creator();
        orderedUnits.addValue(unit.reference().round(), creator, unit);
        timestampsMillis[creator] = Math.max(timestampsMillis[creator], unit.timestampMillis());
        newestRounds[creator] = Math.max(newestRounds[creator], unit.reference().round());
    }
}
