package org.nauset.lab.simulation.check;

import java.util.BitSet;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.nauset.lab.simulation.engine.EventScheduler;
import org.nauset.lab.simulation.engine.InvariantViolation;
import org.nauset.lab.simulation.engine.SimulationContext;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitReference;

/** Checks both bounds on block time in docs/protocol.md in one epoch, each as long as its assumption has held. */
public final class BlockTimeChecker {
    private static final long TOLERANCE_MILLIS = 1000;
    private static final int MAX_HOLDING_UNIT_COUNT = 4;
    /** A unit that is ordered closer to the floor than this may have lost ancestors to it. */
    private static final int MIN_ANCESTOR_ROUNDS = 6;

    private final SimulationContext context;
    private final Genesis genesis;
    private final Committee committee;
    private final int majority;
    private final NavigableMap<Long, long[]> timestampsByRound = new TreeMap<>();
    private final NavigableMap<UnitReference, Long> earliestBlockMillis = new TreeMap<>();
    private final long[] newestRounds;
    /** By creator, the highest round that it signed while its clock was ahead. */
    private final long[] aheadRounds;
    /** By creator, its units since the last two in a row whose strong parents had a recent majority. */
    private final int[] staleUnitCounts;

    private final BitSet freshCreators = new BitSet();

    private boolean hasLostCorrectMajority;

    public BlockTimeChecker(SimulationContext context, Genesis genesis, Epoch epoch) {
        this.context = context;
        this.genesis = genesis;
        committee = epoch.committee();
        hasLostCorrectMajority = epoch.startTimestampMillis() > getTrueMillis();
        int validatorCount = committee.getValidatorCount();
        majority = validatorCount / 2 + 1;
        newestRounds = new long[validatorCount];
        aheadRounds = new long[validatorCount];
        staleUnitCounts = new int[validatorCount];
    }

    /** Call whenever an honest validator sends an own unit. */
    public void recordUnit(Unit unit) {
        UnitHeader header = unit.getHeader();
        int creator = header.creator();
        if (header.round() <= newestRounds[creator]) {
            return;
        }
        newestRounds[creator] = header.round();
        getTimestamps(header.round())[creator] = header.timestampMillis();
        long clockMillis = UnitPayload.readClockMillis(unit);
        if (clockMillis > getTrueMillis()) {
            aheadRounds[creator] = header.round();
        }
        // The timestamp of a liar's unit is 0 here.
        long[] parentMillis = getTimestamps(header.round() - 1);
        hasLostCorrectMajority |= header.timestampMillis() > getTrueMillis() + TOLERANCE_MILLIS
                && !hasMajority(header, parent -> parentMillis[parent] > 0 && aheadRounds[parent] < header.round() - 1);
        int envelopeCount = UnitPayload.parseEnvelopes(
                        unit.payload(), committee.parameters(), committee.protocolVersion())
                .size();
        // A full unit may have omitted its clock frame.
        boolean isClockKnown =
                UnitPayload.hasSpaceForClock(envelopeCount, unit.payload().getLength(), committee.parameters());
        boolean isFresh =
                isClockKnown && hasMajority(header, parent -> parentMillis[parent] >= clockMillis - TOLERANCE_MILLIS);
        staleUnitCounts[creator] = isFresh && freshCreators.get(creator) ? 0 : staleUnitCounts[creator] + 1;
        freshCreators.set(creator, isFresh);
        if (staleUnitCounts[creator] <= MAX_HOLDING_UNIT_COUNT && envelopeCount > 0) {
            earliestBlockMillis.put(unit.getReference(), clockMillis - TOLERANCE_MILLIS);
        }
    }

    public void checkBlock(CertifiedBlock block) {
        long floor = block.getHeight() - committee.parameters().gcDepth();
        timestampsByRound.headMap(floor).clear();
        earliestBlockMillis
                .headMap(new UnitReference(0, floor + MIN_ANCESTOR_ROUNDS, Digest.ZERO))
                .clear();
        long minMillis = block.batch().stream()
                .mapToLong(unit -> earliestBlockMillis.getOrDefault(unit.reference(), 0L))
                .max()
                .orElseThrow();
        long maxMillis = hasLostCorrectMajority ? Long.MAX_VALUE : getTrueMillis() + TOLERANCE_MILLIS;
        long blockMillis = block.getHeader().timestampMillis();
        if (blockMillis < minMillis || blockMillis > maxMillis) {
            throw new InvariantViolation(
                    "block_time",
                    "timestampMillis=%s at height=%s; expected %s to %s"
                            .formatted(blockMillis, block.getHeight(), minMillis, maxMillis));
        }
    }

    private boolean hasMajority(UnitHeader header, IntPredicate parentFilter) {
        return header.strongParentCreators().stream().filter(parentFilter).count() >= majority;
    }

    private long[] getTimestamps(long round) {
        return timestampsByRound.computeIfAbsent(round, _ -> new long[newestRounds.length]);
    }

    private long getTrueMillis() {
        return genesis.timestampMillis() + context.getNowMicros() / EventScheduler.MICROS_PER_MILLI;
    }
}
