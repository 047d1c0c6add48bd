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

    /** A demand is repeated when it has grown by this time, which exceeds a message's delay, so repetitions end. */
    private static final long MIN_EXTENSION_MILLIS = 1000;

    /** Validators stop enforcing staging at most this time apart. */
    private static final long END_SKEW_MILLIS = 2 * MIN_EXTENSION_MILLIS;

    /** Honest bursts cause such a demand too, and a flood that resumes after it passes only one burst of the pacer. */
    private static final int VOLUME_DEMAND_MILLIS = 10_000;

    /** Slow peers can cause such a demand too. Each resumption of withholding delays a few rounds, so a repeated demand lasts longer. */
    private static final int MIN_RELAY_DEMAND_MILLIS = 8000;

    private static final int RELAY_DEMAND_FACTOR = 4;

    /** A demand counts as repeated up to this time after the previous one's end. */
    private static final long REPETITION_MILLIS = 300_000;

    /** A peer whose own units are further behind fetches what is still on its way, which is no evidence of withholding. */
    private static final int CURRENT_PEER_ROUNDS = 2;

    /** This validator may relay a quarter of the cluster's load, which covers slow peers and lost packets. */
    private static final int LOAD_PER_RELAYED_BYTE = 4;

    /** And so much more, per validator. */
    private static final long MAX_RELAY_DEBT_BYTES = 32 << 10;

    /** A peer that needs older units lags, which is no evidence of withholding. */
    private static final int RECENT_ROUND_COUNT = 4;

    private static final int WITHHELD_COPY_COUNT = 3;

    private final CoreContext context;
    private final UnitGraph graph;

    /** By creator, the round of its newest unit that this validator has relayed to several peers. */
    private final long[] withheldRounds;

    /** The same for units that the pacer could not pass in time. */
    private final long[] excessRounds;

    private long endMillis;
    private long sentEndMillis;
    private long firstRound;
    private long relayDebtBytes;
    private int relayDemandMillis;
    private long repetitionEndMillis = Long.MIN_VALUE;

    public StagingMode(CoreContext context, UnitGraph graph) {
        this.context = context;
        this.graph = graph;
        withheldRounds = new long[context.getValidatorCount()];
        Arrays.fill(withheldRounds, Long.MIN_VALUE);
        excessRounds = withheldRounds.clone();
        endMillis = context.getNowMillis() - END_SKEW_MILLIS;
        sentEndMillis = endMillis;
    }

    /** True if the own payloads must be staged. */
    public boolean shouldStage() {
        return context.getNowMillis() < endMillis + END_SKEW_MILLIS;
    }

    /** True if unit is linkable only after a confirmation. */
    public boolean isEnforced(UnitReference unit) {
        return isActive()
                && (unit.round() >= firstRound
                        || isWithholder(unit.creator())
                        || isRecent(excessRounds[unit.creator()]));
    }

    /** True if every honest validator enforces staging for unit, so none has linked it without a confirmation. */
    public boolean isEnforcedEverywhere(UnitReference unit) {
        return context.getNowMillis() < endMillis - END_SKEW_MILLIS && unit.round() >= firstRound + START_SKEW_ROUNDS;
    }

    /** True if this validator was one of the few recipients of a unit of creator when the demand began. It gives that no grace round. */
    public boolean isWithholder(int creator) {
        return isActive() && isRecent(withheldRounds[creator]);
    }

    public void handleDemand(StagingDemand demand) {
        extendDemand(demand.durationMillis());
    }

    public void handlePeerConnected(int peer) {
        if (isActive()) {
            context.ports().network().send(peer, createDemand());
        }
    }

    /** Unstaged units have exceeded what the pacer passes. */
    public void recordExcessVolume() {
        extendDemand(VOLUME_DEMAND_MILLIS);
    }

    /** The unit was part of that excess, so its creator gets no grace round. */
    public void recordSuspect(UnitReference unit) {
        excessRounds[unit.creator()] = Math.max(excessRounds[unit.creator()], unit.round());
    }

    public void recordAdmittedUnit(AdmittedUnit unit) {
        relayDebtBytes = Math.max(0, relayDebtBytes - unit.getPayloadBytes() / LOAD_PER_RELAYED_BYTE);
    }

    /** This validator sends peer the payload of unit, which it has linked without a confirmation, for the copyCount-th time. */
    public void recordRelayedUnit(int peer, AdmittedUnit unit, int copyCount) {
        UnitReference reference = unit.getReference();
        int creator = reference.creator();
        if (reference.round() < graph.getQuorumRound() - RECENT_ROUND_COUNT
                || graph.getNewestRound(peer) < graph.getQuorumRound() - CURRENT_PEER_ROUNDS
                || creator == context.getOwnIndex()) {
            return;
        }
        if (copyCount >= WITHHELD_COPY_COUNT) {
            withheldRounds[creator] = Math.max(withheldRounds[creator], reference.round());
        }
        if (isActive()) {
            return;
        }
        relayDebtBytes += unit.getPayloadBytes();
        if (relayDebtBytes > MAX_RELAY_DEBT_BYTES * withheldRounds.length) {
            relayDemandMillis = context.getNowMillis() < repetitionEndMillis
                    ? Math.min(RELAY_DEMAND_FACTOR * relayDemandMillis, StagingDemand.MAX_DURATION_MILLIS)
                    : MIN_RELAY_DEMAND_MILLIS;
            repetitionEndMillis = context.getNowMillis() + relayDemandMillis + REPETITION_MILLIS;
            LOGGER.info(
                    "peers lack recent units, of which this validator has relayed excessBytes={}; payloads are staged for durationMillis={}",
                    relayDebtBytes,
                    relayDemandMillis);
            extendDemand(relayDemandMillis);
            relayDebtBytes = 0;
        }
    }

    /** Call in every step. */
    public void sendDemandIfDue() {
        if (context.ports().parentOverride().demandsStaging()) {
            recordExcessVolume();
        }
        if (isActive() && endMillis > sentEndMillis + MIN_EXTENSION_MILLIS) {
            sentEndMillis = endMillis;
            context.outbox().broadcast(createDemand());
        }
    }

    private boolean isRecent(long round) {
        return round >= firstRound - GRACE_ROUND_COUNT - RECENT_ROUND_COUNT;
    }

    private boolean isActive() {
        return context.getNowMillis() < endMillis;
    }

    private StagingDemand createDemand() {
        return new StagingDemand(Math.clamp(endMillis - context.getNowMillis(), 0, StagingDemand.MAX_DURATION_MILLIS));
    }

    private void extendDemand(int durationMillis) {
        long nowMillis = context.getNowMillis();
        if (!isActive()) {
            firstRound = graph.getQuorumRound() + GRACE_ROUND_COUNT + 1;
        }
        endMillis = Math.max(endMillis, nowMillis + durationMillis);
    }
}
