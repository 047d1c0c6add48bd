package org.nauset.consensus.staging;

import java.util.Arrays;
import org.nauset.consensus.context.CoreContext;
import org.nauset.consensus.dag.AdmittedUnit;
import org.nauset.consensus.dag.UnitGraph;
import org.nauset.consensus.message.StagingDemand;
import org.nauset.protocol.unit.UnitReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether payloads must be staged. That costs three rounds, so it applies only while some validator demands it. Every validator that
 * follows a demand repeats it, so a liar can switch staging on for all, but not for some, and never off.
 */
public final class StagingMode {
    private static final Logger LOGGER = LoggerFactory.getLogger(StagingMode.class);

    /** Units of so many rounds above the highest quorum may be created before their creators get the demand. */
    private static final int GRACE_ROUND_COUNT = 2;

    /** Current validators begin to enforce staging about so many rounds apart. Each further round would let withholding continue. */
    private static final int START_SKEW_ROUNDS = 1;

    /**
     * A followed demand lasts at least so many rounds, and ends at a multiple of them. So liars cannot keep the validators near a start,
     * where they may disagree, and repetitions of a demand converge.
     */
    private static final int STEP_ROUNDS = 64;

    /** Slow peers and honest bursts can cause an own demand too, so the first one is short. */
    private static final long MIN_OWN_DEMAND_ROUNDS = 2 * STEP_ROUNDS;

    /** Each resumption of an attack delays a few rounds, so a demand that soon follows another lasts so many times as long. */
    private static final int REPETITION_FACTOR = 4;

    private static final long REPETITION_ROUNDS = 1024;

    /** A peer that is still in an earlier epoch drops a demand, and one that lags far shortens it. */
    private static final long REPETITION_INTERVAL_MILLIS = 1000;

    /** About an hour. */
    private static final long MAX_DEMAND_ROUNDS = 65_536;

    /** A peer whose own units are further behind fetches what is still on its way, which is no evidence of withholding. */
    private static final int CURRENT_PEER_ROUNDS = 2;

    /** This validator may relay a quarter of the cluster's load, which covers slow peers and lost packets. */
    private static final int LOAD_PER_RELAYED_BYTE = 4;

    /** And so much more, per validator. */
    private static final long MAX_RELAY_DEBT_BYTES = 32 << 10;

    /** A peer that needs older, certified units lags, which is no evidence of withholding. */
    private static final int RECENT_ROUND_COUNT = 4;

    /** It takes more units to cause a demand. The last recipients of an honest creator's large unit fetch it too. */
    private static final int TOLERATED_UNIT_COUNT = 4;

    /** On narrow links, peers often fetch a unit whose copy is only late. Staging would slow those further, so such a relay counts less. */
    private static final int LATE_COPY_DIVISOR = 4;

    private static final int WITHHELD_COPY_COUNT = 3;

    private final CoreContext context;
    private final UnitGraph graph;

    /** By creator, the round of its newest unit that this validator has relayed to several peers. */
    private final long[] withheldRounds;

    /** By creator, the round in which the pacer last could not pass its unit in time. */
    private final long[] excessRounds;

    /** Staging is enforced for the rounds from firstRound to below endRound. */
    private long firstRound;

    private long endRound;

    /** Where the previous period ended. The start of a new one gives the units below it no grace. */
    private long previousEndRound;

    private long sentEndRound;
    private long repetitionMillis;

    /** How long that period lasts if this validator finds a cause of its own. */
    private long ownDemandRounds = MIN_OWN_DEMAND_ROUNDS;

    private long relayDebtBytes;

    public StagingMode(CoreContext context, UnitGraph graph) {
        this.context = context;
        this.graph = graph;
        withheldRounds = new long[context.getValidatorCount()];
        Arrays.fill(withheldRounds, Long.MIN_VALUE);
        excessRounds = withheldRounds.clone();
    }

    /** True if the own payloads must be staged. */
    public boolean shouldStage() {
        return isActive();
    }

    /** True if unit is linkable only after a confirmation. That includes older units that a liar reveals late. */
    public boolean isEnforced(UnitReference unit) {
        return unit.round() < endRound
                && (unit.round() >= firstRound
                        || unit.round() < previousEndRound
                        || (isActive() && getReachedRound() > firstRound + START_SKEW_ROUNDS)
                        || isWithholder(unit.creator())
                        || isRecent(excessRounds[unit.creator()]));
    }

    /** True if every honest validator enforces staging for unit, so none has linked it without a confirmation. */
    public boolean isEnforcedEverywhere(UnitReference unit) {
        return unit.round() < endRound && unit.round() >= firstRound + START_SKEW_ROUNDS;
    }

    /** True if this validator was one of the few recipients of a unit of creator when the demand began. It gives that no grace round. */
    public boolean isWithholder(int creator) {
        return isActive() && isRecent(withheldRounds[creator]);
    }

    public void handleDemand(StagingDemand demand) {
        boolean wasActive = isActive();
        extendDemand(demand.endRound());
        if (!wasActive && isActive()) {
            LOGGER.info("a peer demands staging; payloads are staged until endRound={}", endRound);
        }
    }

    public void handlePeerConnected(int peer) {
        if (isActive()) {
            context.ports().network().send(peer, new StagingDemand(endRound));
        }
    }

    /** Unstaged units have exceeded what the pacer passes. */
    public void recordExcessVolume() {
        demandStaging("units exceed what the pacer passes");
    }

    /** The newest unit of creator does not link one of its payloads. */
    public void recordAbandonedUnit(int creator) {
        demandStaging("a validator does not link its own units");
        recordSuspect(creator);
    }

    /** The own units, or during a lag those of the peers, have not linked a full unit's worth of the payloads of creator. */
    public void recordSkippedUnits(int creator) {
        demandStaging("a validator's units gather here without being linked");
        recordSuspect(creator);
    }

    /** A unit of creator was part of that excess, so it gets no grace round. */
    public void recordSuspect(int creator) {
        excessRounds[creator] = getReachedRound();
    }

    public void recordAdmittedUnit(AdmittedUnit unit) {
        relayDebtBytes = Math.max(0, relayDebtBytes - unit.getPayloadBytes() / LOAD_PER_RELAYED_BYTE);
    }

    /**
     * This validator sends peer the payload of unit, which it has linked without a confirmation, for the copyCount-th time.
     *
     * @param isReported true if peer says that the creator omits it
     */
    public void recordRelayedUnit(int peer, AdmittedUnit unit, int copyCount, boolean isReported) {
        UnitReference reference = unit.getReference();
        int creator = reference.creator();
        if ((unit.isCertified() && reference.round() < graph.getQuorumRound() - RECENT_ROUND_COUNT)
                || graph.getNewestRound(peer) < graph.getQuorumRound() - CURRENT_PEER_ROUNDS
                || creator == context.getOwnIndex()) {
            return;
        }
        if (copyCount >= WITHHELD_COPY_COUNT) {
            withheldRounds[creator] = Math.max(withheldRounds[creator], reference.round());
        }
        long maxDebtBytes = MAX_RELAY_DEBT_BYTES * withheldRounds.length;
        long uncountedBytes = maxDebtBytes / TOLERATED_UNIT_COUNT - (copyCount - 1L) * unit.getPayloadBytes();
        relayDebtBytes += Math.clamp(uncountedBytes, 0, unit.getPayloadBytes()) / (isReported ? 1 : LATE_COPY_DIVISOR);
        if (relayDebtBytes > maxDebtBytes) {
            demandStaging("this validator relays units that many peers lack");
            relayDebtBytes = 0;
        }
    }

    /** Call in every step. */
    public void sendDemandIfDue() {
        if (context.ports().parentOverride().demandsStaging()) {
            extendDemand(getReachedRound() + STEP_ROUNDS);
        }
        if (endRound > sentEndRound || (isActive() && context.getNowMillis() >= repetitionMillis)) {
            sentEndRound = endRound;
            repetitionMillis = context.getNowMillis() + REPETITION_INTERVAL_MILLIS;
            context.outbox().broadcast(new StagingDemand(endRound));
        }
    }

    private boolean isRecent(long round) {
        return round >= firstRound - GRACE_ROUND_COUNT - RECENT_ROUND_COUNT;
    }

    private boolean isActive() {
        return getReachedRound() < endRound;
    }

    private long getReachedRound() {
        return Math.max(graph.getQuorumRound(), graph.getCertifiedHeight());
    }

    private void demandStaging(String cause) {
        long oldEndRound = endRound;
        extendDemand(getReachedRound() + GRACE_ROUND_COUNT + 1);
        extendDemand(firstRound + ownDemandRounds);
        if (endRound > oldEndRound) {
            LOGGER.info("{}; payloads are staged until endRound={}", cause, endRound);
        }
    }

    private void extendDemand(long demandedRound) {
        long reachedRound = getReachedRound();
        if (demandedRound <= Math.max(endRound, reachedRound)) {
            return;
        }
        // Otherwise creators may already have stopped staging.
        if (endRound <= reachedRound + GRACE_ROUND_COUNT) {
            // The previous period may have been a liar's short demand, which must not lower the duration.
            ownDemandRounds = endRound > 0 && reachedRound < endRound + REPETITION_ROUNDS
                    ? Math.clamp(REPETITION_FACTOR * (endRound - firstRound), ownDemandRounds, MAX_DEMAND_ROUNDS)
                    : MIN_OWN_DEMAND_ROUNDS;
            firstRound = reachedRound + GRACE_ROUND_COUNT + 1;
            previousEndRound = endRound;
        }
        long round = Math.clamp(demandedRound, reachedRound + STEP_ROUNDS, reachedRound + 2 * MAX_DEMAND_ROUNDS);
        endRound = Math.max(endRound, Math.ceilDiv(round, STEP_ROUNDS) * STEP_ROUNDS);
    }
}
