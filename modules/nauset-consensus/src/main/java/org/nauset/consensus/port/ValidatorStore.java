package org.nauset.consensus.port;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.nauset.consensus.collection.LongRanges;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.block.Snapshot;
import org.nauset.protocol.encoding.Bytes;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitReference;

/**
 * The validator's durable state, called on the consensus thread. Writes return at once and reach the disk in call
 * order: after a crash, what survives is a prefix of the calls, including all before the last completed sync. A failed
 * write or sync, or an unreadable unit, stops the validator.
 */
public interface ValidatorStore {
    /** @param parentHints the strong parents that replay could not infer; almost always empty */
    record LoggedUnit(long location, Unit unit, List<UnitReference> parentHints, int epoch) {}

    /**
     * The entries that one logged unit contributes to a block.
     *
     * @param includedInstructions indexes into the payloads of all envelopes that UnitPayload.parseEnvelopes returns for
     *     the unit, concatenated
     */
    record EntrySource(long unitLocation, BitSet includedInstructions) {}

    /**
     * Selects the epoch whose units and {@link SafetyRecordKeys safety records} the other methods write and return. It is 0
     * after the store is opened.
     */
    void selectEpoch(Committee committee);

    /** The latest value of every safety record. Empty on a new or wiped disk. */
    Map<String, Bytes> getSafetyRecords();

    /** Sets a small value that survives all pruning. One key is rewritten in every round. */
    void putSafetyRecord(String key, Bytes value);

    /** At start-up, passes the consecutive blocks after the newest snapshot. */
    void replayBlocks(Consumer<CertifiedBlock> consumer);

    /** At start-up, passes every logged unit with round >= lowestRound, in log order. */
    void replayUnits(long lowestRound, Consumer<LoggedUnit> consumer);

    /** Returns the unit's location. */
    long appendUnit(Unit unit, List<UnitReference> parentHints);

    /** Reads a unit at or above the floor, whether or not it has reached the disk. */
    Unit readUnit(long location);

    /** Appends a block built here. Its entries are those of sources, in order, so no payload is written again. */
    void appendBuiltBlock(CertifiedBlock block, List<EntrySource> sources);

    /** Appends a block that advances the certified height, with its payloads. */
    void appendFetchedBlock(CertifiedBlock block);

    /** Thread-safe, without disk access. Damage can add a gap at any time. */
    HistoryGaps getHistoryGaps();

    /**
     * Stores a verified block that fills a gap, outside the order of the other writes. Any other block is ignored. If the
     * write fails, the height returns to {@link #getHistoryGaps}.
     */
    void storeBackfilledBlock(CertifiedBlock block);

    /**
     * Replaces the set of missing heights that no peer supplies. They remain gaps, but no file waits for them, and those
     * below the first stored height count as pruned. The set is not persisted.
     */
    void setUnobtainableHeights(LongRanges heights);

    /** Replaces the set of heights that departed members may still supply. None of them counts as pruned for being unobtainable. */
    void setOfferedHeights(LongRanges heights);

    /** Saves a snapshot above all saved before. Its own block may be missing. */
    void saveSnapshot(Snapshot snapshot);

    /**
     * Retention keeps every unit with round >= floorRound, and every block above replicatedHeight or above the newest
     * durable snapshot.
     */
    void setFloor(long floorRound, long replicatedHeight);

    /** From the next {@link #setFloor} on, retention also keeps every block above height, unless the disk is nearly full. */
    void limitRetention(long height);

    /** Runs onDurable on the consensus thread, never within this call, when all earlier writes are durable. */
    void requestSync(Runnable onDurable);

    /** The bytes accepted but not yet durable. The core stops taking input while this is large. */
    long getBacklogBytes();

    /** True while the disk has only its reserve left. The core then creates and accepts no unit or block. Thread-safe. */
    boolean isFull();

    /** Starts the archiving, repair, scrubbing and retention that is due. Call it at least every 100 ms. */
    void runMaintenance(long nowMillis);

    BlockArchive getArchive();
}
