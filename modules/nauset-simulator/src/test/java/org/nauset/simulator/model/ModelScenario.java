package org.nauset.simulator.model;

import com.google.common.collect.ImmutableList;
import java.util.List;
import java.util.stream.Stream;

/**
 * One run of the model: the standard load, and an incident that starts after the warm-up.
 *
 * @param scale divides the gateways, the load, the unit size and the validators' processor speed
 * @param skipsDuplicates false for validators of release 0.1.0
 * @param suppliesSequences true if the applications choose the numbers, so that a starting gateway needs no history check
 */
record ModelScenario(
        Incident incident,
        Network network,
        int validatorCount,
        int scale,
        boolean isOrdered,
        boolean skipsDuplicates,
        long seed,
        boolean suppliesSequences,
        ModelVariation variation) {
    static final int ONSET_MILLIS = 25_000;
    static final int END_MILLIS = ONSET_MILLIS + 40_000;
    static final int PAUSE_MILLIS = 5000;

    /** On hosts, the time from the start of all validators to their first quorum, and from there to full speed. */
    private static final int START_MILLIS = 3000;

    private static final int WARM_UP_MILLIS = 18_000;

    ModelScenario(
            Incident incident,
            Network network,
            int validatorCount,
            int scale,
            boolean isOrdered,
            boolean skipsDuplicates,
            long seed) {
        this(incident, network, validatorCount, scale, isOrdered, skipsDuplicates, seed, false, ModelVariation.NONE);
    }

    /** If all gateways start during the incident, their applications supply the numbers. */
    ModelScenario withSuppliedSequences() {
        return new ModelScenario(
                incident,
                network,
                validatorCount,
                scale,
                isOrdered,
                skipsDuplicates,
                seed,
                incident.startsGateways(),
                variation);
    }

    ModelScenario withVariation(ModelVariation newVariation) {
        return new ModelScenario(
                incident,
                network,
                validatorCount,
                scale,
                isOrdered,
                skipsDuplicates,
                seed,
                suppliesSequences,
                newVariation);
    }

    enum Network {
        ATLANTIC(54, 75, 100, """
                6 16 64 17 78 93
                16 5 51 27 88 104
                64 51 3 61 129 143
                17 27 61 4 79 93
                78 88 129 79 3 18
                93 104 143 93 18 4""", List.of(3, 1)),
        GLOBAL(110, 150, 215, """
                6 64 78 93 150 219 200 115
                64 3 129 143 98 161 141 175
                78 129 3 18 213 170 266 187
                93 143 18 4 227 161 251 205
                150 98 213 227 3 71 106 259
                219 161 170 161 71 4 95 328
                200 141 266 251 106 95 4 312
                115 175 187 205 259 328 312 3""", List.of(5, 1, 0));

        final int healthyRoundMillis;
        final int crashRoundMillis;
        final int attackRoundMillis;
        /** The sites whose validators crash first; the last has priority. */
        final ImmutableList<Integer> bestConnectedSites;

        private final ImmutableList<ImmutableList<Integer>> roundTrips;

        Network(
                int healthyRoundMillis,
                int crashRoundMillis,
                int attackRoundMillis,
                String matrix,
                List<Integer> bestConnectedSites) {
            this.healthyRoundMillis = healthyRoundMillis;
            this.crashRoundMillis = crashRoundMillis;
            this.attackRoundMillis = attackRoundMillis;
            this.bestConnectedSites = ImmutableList.copyOf(bestConnectedSites);
            roundTrips = matrix.lines()
                    .map(row ->
                            Stream.of(row.split(" ")).map(Integer::valueOf).collect(ImmutableList.toImmutableList()))
                    .collect(ImmutableList.toImmutableList());
        }

        int getSite(int memberIndex) {
            return memberIndex % roundTrips.size();
        }

        int getOneWayMillis(int memberIndex, int validatorIndex) {
            return (roundTrips.get(getSite(memberIndex)).get(getSite(validatorIndex)) + 1) / 2;
        }
    }

    /** Those from KILL to FORGED_COPY are behaviors of f validators. */
    enum Incident {
        NONE,
        KILL,
        FREEZE,
        CENSOR,
        /** All liars drop the same tenth of the sequence numbers. */
        CENSOR_SOME,
        /** The liars know the gateway's timeout, and include each envelope just within it. */
        SLOW_SERVICE,
        FALSE_REFUSAL,
        SLOW_REFUSAL,
        WITHHOLD_RECEIPTS,
        FALSE_RECEIPTS,
        /** A censor's unit holds a copy that is never ordered, so honest validators hold theirs for four rounds. */
        FORGED_COPY,
        /** f validators censor, create no units and withhold receipts, but grant credit and report each other as active. */
        SILENT_CENSOR,
        /** f validators censor, and report that only the first q validators are active. */
        CENSOR_WITH_FALSE_REPORTS,
        /** The behaviors from KILL to FORGED_COPY, while forks slow the rounds. */
        MIXED,
        /** As MIXED, and the first round takes 3 s. */
        MIXED_AFTER_STALL,
        /** As MIXED, with the onset that 150 hosts had: rounds of 700 ms for 5 s, and then of 210 ms for 7 s. */
        MIXED_SLOW_ONSET,
        /** The validators of the best-connected sites censor. */
        CENSOR_NEARBY,
        /** f validators censor, and every gateway prefers seven of them. */
        CENSOR_ALL_LINKS,
        /** f validators freeze for PAUSE_MILLIS. */
        BRIEF_FREEZE,
        /** Rounds take 215 ms, and no validator is faulty. */
        SLOW_ROUNDS,
        /** As KILL, and rounds take 205 ms, about as long as on hosts with the global profile. */
        KILL_WITH_SLOW_ROUNDS,
        /** As FREEZE, and the quorum needs slow hosts: rounds take 280 ms, and 450 ms in every third period of 3 s. */
        FREEZE_WITH_SLOW_HOSTS,
        /** f + 1 validators freeze for PAUSE_MILLIS. */
        PAUSE,
        /** As PAUSE, with small units and one busy gateway per member. The variation's rounds apply from the start. */
        PAUSE_WITH_BUSY_GATEWAYS,
        /** Every validator is down for PAUSE_MILLIS, and then starts. */
        POWER_LOSS,
        /** As POWER_LOSS, and the gateways start during it. */
        COLD_START,
        /** As POWER_LOSS, and the validators are as slow as cold JVMs on hosts. */
        POWER_LOSS_WITH_WARM_UP,
        /** Gateways and such validators start at the same moment. */
        COLD_START_WITH_WARM_UP,
        GATEWAY_RESTART,
        /** Ten slow gateways add 125% of the load for 20 s, in files. */
        FILES,
        /** Member 0 has half of the load, and its validator is killed. */
        HALF_LOAD,
        /** The last validator is killed. The only gateway sends 10 MB/s, and later offers 2 s of that at once, after a pause of its own. */
        GATEWAY_PAUSE,
        /** 1.2 times the capacity; half of the members stay within their share. */
        OVERLOAD,
        /** The same with 3 times the capacity. */
        HEAVY_OVERLOAD,
        /** As HEAVY_OVERLOAD, with equal rates for the gateways of a member. */
        UNIFORM_OVERLOAD,
        /** As OVERLOAD, but the gateways of a member add equal rates to the standard load, as in the lab's bursts. */
        BURST,
        /** The same with 3 times the capacity. */
        HEAVY_BURST;

        boolean startsGateways() {
            return this == GATEWAY_RESTART || this == COLD_START || this == COLD_START_WITH_WARM_UP;
        }
    }

    boolean isOverload() {
        return incident.compareTo(Incident.OVERLOAD) >= 0;
    }

    /** In a burst, validators delay envelopes to merge them, and their costs are fitted to hosts that do. */
    boolean isBurst() {
        return incident.compareTo(Incident.BURST) >= 0;
    }

    /** The highest rate at which the modelled validators keep p99 below 1.5 s, at scale 1. */
    int getCapacity() {
        return isBurst() ? 220_000 : 170_000;
    }

    double getOverloadRate() {
        return getCapacity() * (incident == Incident.OVERLOAD || incident == Incident.BURST ? 1.2 : 3);
    }

    /** Validators turn it on during the first second of an overload. */
    long getMergeDelayMillis(long nowMillis) {
        return isBurst() ? Math.max(0, Math.min(400, (nowMillis - ONSET_MILLIS) / 2)) : 0;
    }

    boolean hasBusyGateways() {
        return incident == Incident.PAUSE_WITH_BUSY_GATEWAYS;
    }

    int getPayloadBytes() {
        return incident == Incident.GATEWAY_PAUSE ? 30_000 : 300;
    }

    /** Per unit. Busy hosts check signatures slowly, and then choose this limit. */
    int getSignatureBudget() {
        return isBurst() ? 140 / scale : 512;
    }

    boolean isWithinShare(int memberIndex) {
        return (!isOverload() || memberIndex >= validatorCount / 2) && !hoardsCredit(memberIndex);
    }

    boolean hoardsCredit(int memberIndex) {
        return variation.creditUse() == ModelVariation.CreditUse.HOARDED && memberIndex < (validatorCount - 1) / 3;
    }

    boolean usesCredit(int memberIndex) {
        return switch (variation.creditUse()) {
            case UNSUPPORTED -> false;
            case IGNORED -> isWithinShare(memberIndex) || memberIndex % 2 == 1;
            case OBSERVED, HOARDED -> true;
        };
    }

    boolean isColdStart() {
        return incident == Incident.COLD_START_WITH_WARM_UP
                || variation.secondIncident() == Incident.COLD_START_WITH_WARM_UP;
    }

    /** From the onset of a power loss or cold start to the next quorum. */
    int getOutageMillis() {
        return START_MILLIS + (isColdStart() ? 0 : PAUSE_MILLIS);
    }

    /** The part of the validators' warm-up that remains: 1 until their first quorum, and 0 at full speed. */
    double getColdFraction(long nowMillis) {
        boolean isCold = nowMillis >= ONSET_MILLIS && (incident == Incident.POWER_LOSS_WITH_WARM_UP || isColdStart());
        double votingMillis = (double) Math.max(0, nowMillis - ONSET_MILLIS - getOutageMillis());
        return isCold ? Math.max(0, 1 - votingMillis / WARM_UP_MILLIS) : 0;
    }

    /** From when the targets for the settled state apply. */
    int getSettledMillis() {
        return ONSET_MILLIS
                + switch (incident) {
                    case PAUSE, PAUSE_WITH_BUSY_GATEWAYS -> PAUSE_MILLIS + 3000;
                    case POWER_LOSS, POWER_LOSS_WITH_WARM_UP -> getOutageMillis() + 5000;
                    case COLD_START, COLD_START_WITH_WARM_UP -> getOutageMillis();
                    default -> 10_000;
                };
    }

    /** The duration of a round while processors have time to spare. */
    int getRoundMillis(long nowMillis) {
        if ((nowMillis >= ONSET_MILLIS || hasBusyGateways())
                && variation.rounds().incidentMillis() > 0) {
            return variation.rounds().incidentMillis();
        }
        int settledMillis = nowMillis < ONSET_MILLIS
                ? network.healthyRoundMillis
                : switch (incident) {
                    case KILL, FREEZE -> network.crashRoundMillis;
                    case MIXED, MIXED_AFTER_STALL ->
                        nowMillis < ONSET_MILLIS + 2000 ? network.attackRoundMillis + 45 : network.attackRoundMillis;
                    case MIXED_SLOW_ONSET ->
                        nowMillis < ONSET_MILLIS + 5000
                                ? 680
                                : nowMillis < ONSET_MILLIS + 12_000 ? 190 : network.attackRoundMillis;
                    case SLOW_ROUNDS -> 215;
                    case FREEZE_WITH_SLOW_HOSTS -> (nowMillis - ONSET_MILLIS) / 3000 % 3 == 0 ? 450 : 280;
                    case KILL_WITH_SLOW_ROUNDS -> 205;
                    default -> (int) (network.healthyRoundMillis / (1 - 0.7 * getColdFraction(nowMillis)));
                };
        return settledMillis + Math.max(0, validatorCount - 64) / 4;
    }
}
