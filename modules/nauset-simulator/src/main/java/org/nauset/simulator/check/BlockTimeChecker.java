package org.nauset.simulator.check;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.LongToIntFunction;
import java.util.stream.Stream;
import org.nauset.protocol.block.CertifiedBlock;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.encoding.Digest;
import org.nauset.protocol.envelope.Envelope;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Genesis;
import org.nauset.protocol.unit.ClockFrames;
import org.nauset.protocol.unit.Unit;
import org.nauset.protocol.unit.UnitHeader;
import org.nauset.protocol.unit.UnitPayload;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.InvariantViolation;
import org.nauset.simulator.engine.SimulationContext;

/** Checks both bounds on block time in docs/protocol.md in one epoch, each as long as its assumption has held. */
public final class BlockTimeChecker {
    private static final long TOLERANCE_MILLIS = 1000;
    /** Wrong clocks or liars end no envelope's wait in fewer rounds. */
    private static final int MIN_WAITING_ROUNDS = 5;
    /** A validator whose units take longer does not count as connected. */
    private static final long MAX_UNIT_DELAY_MILLIS = 3000;
    /** A unit that is ordered closer to the floor than this may have lost ancestors to it. */
    private static final int MIN_ANCESTOR_ROUNDS = 6;

    /** @param isAccurate the timestamp is the true time of the unit's creation */
    private record SentUnit(long sentMillis, boolean isAccurate) {}

    private final SimulationContext context;
    private final LedgerChecker ledger;
    private final Genesis genesis;
    private final Committee committee;
    private final int majority;
    /** This many accurate timestamps among a unit's strong parents date its block. */
    private final int datingCount;
    /** By creator and round. Empty for a liar. */
    private final List<NavigableMap<Long, SentUnit>> sentUnits;

    private final NavigableMap<UnitReference, Long> earliestBlockMillis = new TreeMap<>();
    private final long[] newestRounds;
    /** By creator, the highest round that it signed while its clock was ahead. */
    private final long[] aheadRounds;

    private boolean hasLostCorrectMajority;

    public BlockTimeChecker(SimulationContext context, Genesis genesis, Epoch epoch, LedgerChecker ledger) {
        this.ledger = ledger;
        this.context = context;
        this.genesis = genesis;
        committee = epoch.committee();
        hasLostCorrectMajority = epoch.startTimestampMillis() > getTrueMillis() + TOLERANCE_MILLIS;
        int validatorCount = committee.getValidatorCount();
        majority = validatorCount / 2 + 1;
        datingCount = committee.getFaultBound() + 1;
        newestRounds = new long[validatorCount];
        aheadRounds = new long[validatorCount];
        sentUnits = Stream.<NavigableMap<Long, SentUnit>>generate(TreeMap::new)
                .limit(validatorCount)
                .toList();
    }

    /**
     * Call whenever an honest validator sends an own unit.
     *
     * @param skewEndMicros the simulated time since which its clock has been correct; -1 if it always was
     * @param correctPeerCounter the honest peers that have had a correct clock and a connection to it since a simulated time
     */
    public void recordUnit(Unit unit, long skewEndMicros, LongToIntFunction correctPeerCounter) {
        UnitHeader header = unit.getHeader();
        int creator = header.creator();
        if (header.round() <= newestRounds[creator]) {
            return;
        }
        newestRounds[creator] = header.round();
        long clockMillis = UnitPayload.readClockMillis(unit);
        if (clockMillis > getTrueMillis()) {
            aheadRounds[creator] = header.round();
        }
        hasLostCorrectMajority |= header.timestampMillis() > getTrueMillis() + TOLERANCE_MILLIS
                && countParents(header, (parent, _) -> aheadRounds[parent] < header.round() - 1) < majority;
        List<Envelope> envelopes =
                UnitPayload.parseEnvelopes(unit.payload(), committee.parameters(), committee.protocolVersion());
        Map.Entry<Long, SentUnit> previous = sentUnits.get(creator).lastEntry();
        boolean isClockCorrect = skewEndMicros < 0
                || (previous != null
                        && convertToMillis(skewEndMicros) < previous.getValue().sentMillis());
        // In protocol version 3, one envelope may leave no space for the clock frame.
        boolean isClockKnown = committee.getRules().hasUnitClockField()
                || envelopes.size() != 1
                || ClockFrames.hasSpaceForClock(1, unit.payload().getLength(), committee.parameters());
        boolean isAccurate = isClockCorrect && isClockKnown && header.timestampMillis() == clockMillis;
        sentUnits.get(creator).put(header.round(), new SentUnit(getTrueMillis(), isAccurate));
        if (isClockCorrect && !envelopes.isEmpty()) {
            recordEnvelopes(unit, envelopes, correctPeerCounter);
        }
    }

    public void checkBlock(CertifiedBlock block) {
        long floor = block.getHeight() - committee.parameters().gcDepth();
        // The newest unit below the floor may have ended a wait.
        sentUnits.forEach(
                units -> units.headMap(Objects.requireNonNullElse(units.floorKey(floor - MIN_WAITING_ROUNDS), 0L))
                        .clear());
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

    private void recordEnvelopes(Unit unit, List<Envelope> envelopes, LongToIntFunction correctPeerCounter) {
        UnitHeader header = unit.getHeader();
        long minMillis = convertToMillis(envelopes.stream()
                        .mapToLong(ledger::getSigningMicros)
                        .max()
                        .orElseThrow())
                - TOLERANCE_MILLIS;
        Map.Entry<Long, SentUnit> earlier =
                sentUnits.get(header.creator()).floorEntry(header.round() - MIN_WAITING_ROUNDS);
        boolean hasWaited = earlier != null && earlier.getValue().sentMillis() >= minMillis;
        // A majority of correct clocks counts even if it is slower than the quorum.
        long sinceMicros =
                (minMillis - genesis.timestampMillis() - MAX_UNIT_DELAY_MILLIS) * EventScheduler.MICROS_PER_MILLI;
        boolean awaitsMajority = getTrueMillis() < minMillis + MAX_UNIT_DELAY_MILLIS
                && correctPeerCounter.applyAsInt(sinceMicros) + 1 >= majority;
        if (!hasWaited || awaitsMajority || countParents(header, (_, parent) -> parent.isAccurate()) >= datingCount) {
            earliestBlockMillis.put(unit.getReference(), minMillis);
        }
    }

    /** Counts the strong parents from honest creators. */
    private long countParents(UnitHeader header, BiPredicate<Integer, SentUnit> parentFilter) {
        return header.strongParentCreators().stream()
                .filter(creator -> {
                    SentUnit parent = sentUnits.get(creator).get(header.round() - 1);
                    return parent != null && parentFilter.test(creator, parent);
                })
                .count();
    }

    private long getTrueMillis() {
        return convertToMillis(context.getNowMicros());
    }

    private long convertToMillis(long simulatedMicros) {
        return genesis.timestampMillis() + simulatedMicros / EventScheduler.MICROS_PER_MILLI;
    }
}
