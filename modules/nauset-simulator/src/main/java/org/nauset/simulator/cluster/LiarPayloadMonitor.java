package org.nauset.simulator.cluster;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.StagingDemand;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.CoreTracer;
import org.nauset.consensus.staging.PayloadCost;
import org.nauset.consensus.staging.StagingLimits;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.genesis.Member;
import org.nauset.protocol.genesis.ProtocolParameters;
import org.nauset.protocol.unit.UnitReference;
import org.nauset.simulator.check.EpochCheckers;
import org.nauset.simulator.engine.EventScheduler;
import org.nauset.simulator.engine.InvariantViolation;

/** Checks what the liars' payloads cost one honest core in memory and in its log, and which of them it may link. */
final class LiarPayloadMonitor implements CoreTracer {
    /**
     * Each honest validator holds 11 of a creator's at most by its own vote, and each confirmed one has over half of them as holders. That
     * gives 22 confirmed ones, beside the own 11.
     */
    private static final int MAX_STAGED_SIZE = 33;
    /** A sender has two windows, each of two full units and the one that exceeds it. */
    private static final int MAX_WINDOW_SIZE = 6;
    /** Each of those admits one unit at twice this interval while it is full. */
    private static final long MICROS_PER_EXCESS_UNIT = EventScheduler.MICROS_PER_SECOND;

    /** Below this gc_depth, the core links every admitted unit. */
    private static final int MIN_GC_DEPTH = 16;
    /** A validator that is further behind has no windows. */
    private static final int MAX_LAG_HEIGHTS = 4;

    /** The rounds after its first demand in which a core may link unconfirmed units. */
    private static final int START_GRACE_ROUNDS = 20;

    /** A demand that is extended later than this before its end begins again. */
    private static final int EXTENSION_ROUNDS = 8;

    private record Charge(double size, long admittedHeight, long admittedMicros) {}

    private final SimulatedCluster cluster;
    private final int memberIndex;
    private final EpochCheckers checkers;
    private final Supplier<@Nullable CoreStatus> status;
    private final StagingLimits limits;
    private final ProtocolParameters parameters;
    private final BitSet liars = new BitSet();
    /** The admitted units that are not small, and that no staged payload can release. Oldest first. */
    private final SequencedMap<UnitReference, Charge> unstagedUnits = new LinkedHashMap<>();

    private long demandEndRound;
    /** 0 until the first admission after the demand has begun. */
    private long firstEnforcedRound;

    LiarPayloadMonitor(
            SimulatedCluster cluster, int memberIndex, EpochCheckers checkers, Supplier<@Nullable CoreStatus> status) {
        this.cluster = cluster;
        this.memberIndex = memberIndex;
        this.checkers = checkers;
        this.status = status;
        Committee committee = checkers.committee();
        limits = new StagingLimits(committee);
        parameters = committee.parameters();
        committee.members().stream()
                .map(Member::memberIndex)
                .filter(index -> !cluster.isHonest(index))
                .forEach(index -> liars.set(committee.findCommitteeIndex(index)));
    }

    /** The core has sent this demand. */
    void recordDemand(StagingDemand demand) {
        CoreStatus current = status.get();
        if (current == null
                || Math.max(current.quorumRound(), current.certifiedHeight()) + EXTENSION_ROUNDS >= demandEndRound) {
            firstEnforcedRound = 0;
        }
        demandEndRound = demand.endRound();
    }

    @Override
    public void recordStagedSize(int creator, double fullPayloadCount) {
        if (fullPayloadCount >= StagingLimits.OWN_WINDOW_SIZE * 2) {
            cluster.context.coverage().incrementCount("full_staging_windows");
        }
        checkCondition(
                fullPayloadCount <= MAX_STAGED_SIZE,
                "bounded_staging",
                () -> "keeps fullPayloadCount=%s of creator=%s; expected at most %s"
                        .formatted(fullPayloadCount, creator, MAX_STAGED_SIZE));
    }

    @Override
    public void recordAdmission(UnitReference unit, int payloadBytes) {
        CoreStatus current = status.get();
        if (!liars.get(unit.creator()) || current == null) {
            return;
        }
        cluster.context.coverage().addCount("logged_liar_bytes", payloadBytes);
        PayloadCost cost = new PayloadCost(payloadBytes, 0);
        if (firstEnforcedRound == 0) {
            firstEnforcedRound = Math.max(current.quorumRound(), unit.round()) + START_GRACE_ROUNDS;
        }
        if (unit.round() < firstEnforcedRound
                || unit.round() >= demandEndRound
                || parameters.gcDepth() < MIN_GC_DEPTH
                || limits.isSmall(cost)
                || cluster.ledger.getHonestHeight() > current.decidedHeight() + MAX_LAG_HEIGHTS
                || checkers.votes().hasConfirmedPayload(unit)) {
            return;
        }
        cluster.context.coverage().incrementCount("unstaged_admissions");
        unstagedUnits.put(
                unit,
                new Charge(limits.computeFraction(cost), current.decidedHeight(), cluster.context.getNowMicros()));
        unstagedUnits
                .entrySet()
                .removeIf(
                        entry -> entry.getValue().admittedHeight() + parameters.gcDepth() <= current.decidedHeight() + 1
                                || checkers.votes().isConfirmedUnit(entry.getKey())
                                || checkers.votes().hasConfirmedPayload(entry.getKey()));
        if (!unstagedUnits.isEmpty()) {
            checkLogGrowth();
        }
    }

    @Override
    public void recordLinkableUnit(UnitReference unit) {
        if (unstagedUnits.remove(unit) != null) {
            checkCondition(
                    checkers.votes().isConfirmedUnit(unit) || checkers.votes().hasConfirmedPayload(unit),
                    "confirmed_parents",
                    () -> "may link unit=" + unit + ", which no honest validator has confirmed");
        }
        // So the first honest validator that links a unit is checked, unless it has just started or learnt of the
        // demand.
        if (liars.get(unit.creator()) && cluster.isHonest(memberIndex)) {
            checkers.votes().recordLinkableUnit(unit);
        }
    }

    /** An honest validator relays no unit that is unconfirmed everywhere, so only the liars' windows can have admitted these. */
    private void checkLogGrowth() {
        double size = unstagedUnits.values().stream().mapToDouble(Charge::size).sum();
        long elapsedMicros = cluster.context.getNowMicros()
                - unstagedUnits.firstEntry().getValue().admittedMicros();
        long maxSize = liars.cardinality() * (MAX_WINDOW_SIZE + elapsedMicros / MICROS_PER_EXCESS_UNIT);
        checkCondition(
                size <= maxSize,
                "bounded_log",
                () -> "has logged fullUnitCount=%s of unconfirmed units; expected at most %s".formatted(size, maxSize));
    }

    private void checkCondition(boolean condition, String invariant, Supplier<String> detail) {
        if (!condition) {
            throw new InvariantViolation(
                    invariant, "validator=" + memberIndex + " " + detail.get() + "; " + status.get());
        }
    }
}
