package org.nauset.simulator.scenario;

import java.util.Locale;

/** What a {@link Fault} does. scenarios/README.md describes each action. */
public enum FaultAction {
    KILL(Category.CRASH),
    PAUSE(Category.CRASH),
    POWER_LOSS(Category.CRASH),
    DISK_WIPE(Category.CRASH),
    DISK_ROLLBACK(Category.CRASH),
    DISK_FULL(Category.CRASH),
    SLOW_DISK(Category.CRASH),
    SHARED_CORES(Category.CRASH),
    CLOCK_SKEW(Category.CRASH),
    GATEWAY_RESTART(Category.CRASH),
    PARTITION(Category.NETWORK),
    ONE_WAY_PARTITION(Category.NETWORK),
    PACKET_LOSS(Category.NETWORK),
    FORK(Category.LYING),
    FORK_BOMB(Category.LYING),
    WITHHOLD(Category.LYING),
    SPLIT_VOTES(Category.LYING),
    CENSOR(Category.LYING),
    FORGE(Category.LYING),
    BAD_SHARES(Category.LYING),
    FALSE_RESPONSE(Category.LYING),
    FLOOD(Category.LYING),
    STAGGERED_FORK(Category.LYING),
    SILENT_RELAY(Category.LYING),
    CENSOR_GATEWAYS(Category.LYING),
    CENSOR_SEQUENCES(Category.LYING),
    SLOW_SERVICE(Category.LYING),
    FALSE_REFUSAL(Category.LYING),
    WITHHOLD_RECEIPTS(Category.LYING),
    FORGED_COPIES(Category.LYING),
    UNORDERED_COPIES(Category.LYING),
    FORGED_SESSIONS(Category.LYING),
    STALE_ENVELOPES(Category.LYING),
    ALTERNATE_ENROLMENTS(Category.LYING),
    FLOOD_INSTRUCTIONS(Category.LYING),
    FLOOD_ENROLMENTS(Category.LYING),
    FLOOD_FULL_UNITS(Category.LYING),
    FORK_PER_PEER(Category.LYING),
    WITHHOLD_ATTESTATIONS(Category.LYING),
    FALSE_ACKNOWLEDGEMENTS(Category.LYING),
    SELECTIVE_ACKNOWLEDGEMENTS(Category.LYING),
    LATE_ACKNOWLEDGEMENTS(Category.LYING),
    ABUSE_FORWARDING(Category.LYING),
    SILENCE(Category.LYING),
    WITHHOLD_PAYLOADS(Category.LYING),
    SPLIT_CONFIRMATIONS(Category.LYING),
    CONFIRM_TO_CREATOR(Category.LYING),
    EQUIVOCATE_PAYLOADS(Category.LYING),
    FLOOD_PAYLOADS(Category.LYING),
    REUSE_PAYLOADS(Category.LYING),
    FALSE_PAYLOAD_HINTS(Category.LYING),
    SKIP_STAGING(Category.LYING),
    DEMAND_STAGING(Category.LYING),
    FALSE_REPORTS(Category.LYING),
    SHORT_DEMANDS(Category.LYING),
    RECONFIGURE(Category.OPERATION);

    /** Only a LYING action makes a validator dishonest. */
    public enum Category {
        CRASH,
        NETWORK,
        LYING,
        OPERATION
    }

    private final Category category;

    FaultAction(Category category) {
        this.category = category;
    }

    public Category getCategory() {
        return category;
    }

    public boolean isLying() {
        return category == Category.LYING;
    }

    public boolean floodsSignatures() {
        return this == FLOOD_INSTRUCTIONS || this == FLOOD_ENROLMENTS;
    }

    /** Returns whether the liar enrols gateways that the genesis does not list. */
    public boolean enrolsGateways() {
        return this == ALTERNATE_ENROLMENTS
                || this == ABUSE_FORWARDING
                || this == FLOOD_FULL_UNITS
                || this == FLOOD_PAYLOADS
                || this == REUSE_PAYLOADS
                || floodsSignatures();
    }

    /** Returns whether the validator has no process while the fault is active. */
    public boolean stopsProcess() {
        return this == KILL || this == POWER_LOSS || this == DISK_WIPE || this == DISK_ROLLBACK;
    }

    /** Returns the name used in scenario files. */
    public String getName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
