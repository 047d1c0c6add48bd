package org.nauset.simulator.scenario;

import static org.nauset.simulator.scenario.RangeChecks.checkRange;

import java.util.List;
import org.nauset.protocol.genesis.Genesis;

/**
 * One fault. Times count from the end of warm-up.
 *
 * @param untilSeconds {@link #NO_END_SECONDS} if the fault lasts to the end
 * @param peers network actions: the other end of the affected links; empty means every other validator
 * @param gateways gateway_restart: see {@link Scenario#isGatewayAffected}
 * @param conflictingUnitCount fork, fork_bomb and staggered_fork: how many conflicting units the validator signs
 * @param lossPercent packet_loss: the probability that a packet is lost
 * @param delayMs slow_disk: added to each fsync; slow_service: the longest delay; staggered_fork: the time between
 *     two forkers; late_acknowledgements: the time between two releases; short_demands: the duration of each
 * @param skewMs clock_skew: added to the wall clock
 * @param rollbackSeconds disk_rollback: the age of the restored backup at {@code atSeconds}
 * @param coreCount shared_cores: how many cores the validators have together; may be fractional
 * @param addedCount reconfigure: how many members join, with the next indexes
 * @param removedValidators reconfigure: the members that leave
 * @param recipientCount withhold: see {@link #countRecipients}
 * @param sharesRecipients withhold: all liars choose the same recipients
 * @param unitBytes flood_full_units, flood_payloads and reuse_payloads: the size of each payload, or 0 for max_unit_bytes
 */
public record Fault(
        double atSeconds,
        double untilSeconds,
        FaultAction action,
        List<Integer> validators,
        List<Integer> peers,
        List<Integer> gateways,
        int conflictingUnitCount,
        double lossPercent,
        int delayMs,
        long skewMs,
        double rollbackSeconds,
        double coreCount,
        int addedCount,
        List<Integer> removedValidators,
        int recipientCount,
        boolean sharesRecipients,
        int unitBytes) {

    /** About 32 years: later than any run, and without overflow when converted to nanoseconds. */
    public static final double NO_END_SECONDS = 1e9;

    /** Near the timeout of a gateway. */
    private static final int SIMULATED_DELAY_MS = 800;

    private static final int DEFAULT_RECIPIENT_COUNT = 3;
    private static final double MIN_CORE_COUNT = 0.01;

    public Fault {
        checkRange("at_seconds", atSeconds, action == FaultAction.SHARED_CORES ? -NO_END_SECONDS : 0, NO_END_SECONDS);
        checkRange("until_seconds", untilSeconds, Math.max(0, atSeconds), NO_END_SECONDS);
        checkRange("conflicting_unit_count", conflictingUnitCount, 2, 1_000_000);
        checkRange("loss_percent", lossPercent, 0, Network.MAX_LOSS_PERCENT);
        checkRange("delay_ms", delayMs, 0, 60_000);
        checkRange("rollback_seconds", rollbackSeconds, 0, NO_END_SECONDS);
        checkRange("core_count", coreCount, MIN_CORE_COUNT, Integer.MAX_VALUE);
        checkRange("unit_bytes", unitBytes, 0, Integer.MAX_VALUE);
        checkRange("added_count", addedCount, 0, Genesis.MAX_VALIDATOR_COUNT);
        checkRange("recipient_count", recipientCount, 0, Genesis.MAX_VALIDATOR_COUNT);
        if (action != FaultAction.RECONFIGURE && (addedCount > 0 || !removedValidators.isEmpty())) {
            throw new IllegalArgumentException("action=" + action.getName()
                    + " has added_count or removed_validators; expected action=reconfigure");
        }
        if (validators.isEmpty()
                && action != FaultAction.GATEWAY_RESTART
                && action != FaultAction.PACKET_LOSS
                && action != FaultAction.RECONFIGURE) {
            throw new IllegalArgumentException(
                    "action=" + action.getName() + " has no validators; expected at least one index");
        }
        validators = List.copyOf(validators);
        peers = List.copyOf(peers);
        gateways = List.copyOf(gateways);
        removedValidators = List.copyOf(removedValidators);
    }

    /** A lying action, to which the parameters of crash and network actions do not apply. */
    public static Fault createLie(
            double atSeconds, double untilSeconds, FaultAction action, List<Integer> liars, int conflictingUnitCount) {
        return new Fault(
                atSeconds,
                untilSeconds,
                action,
                liars,
                List.of(),
                List.of(),
                conflictingUnitCount,
                0,
                SIMULATED_DELAY_MS,
                0,
                0,
                1,
                0,
                List.of(),
                0,
                false,
                0);
    }

    public Fault withRecipients(int newRecipientCount, boolean newSharesRecipients) {
        return copyFault(0, newRecipientCount, newSharesRecipients, unitBytes);
    }

    public Fault withUnitBytes(int newUnitBytes) {
        return copyFault(0, recipientCount, sharesRecipients, newUnitBytes);
    }

    /** The same fault, offsetSeconds later. */
    public Fault withOffset(double offsetSeconds) {
        return copyFault(offsetSeconds, recipientCount, sharesRecipients, unitBytes);
    }

    /** How many of honestCount validators get a liar's messages. A recipientCount of 0 means 3, but at most half. */
    public int countRecipients(int honestCount) {
        return recipientCount == 0
                ? Math.min(DEFAULT_RECIPIENT_COUNT, honestCount / 2)
                : Math.min(recipientCount, honestCount);
    }

    public boolean hasEnd() {
        return untilSeconds < NO_END_SECONDS;
    }

    public boolean isActiveAt(double faultTimeSeconds) {
        return atSeconds <= faultTimeSeconds && faultTimeSeconds < untilSeconds;
    }

    private Fault copyFault(
            double offsetSeconds, int newRecipientCount, boolean newSharesRecipients, int newUnitBytes) {
        return new Fault(
                atSeconds + offsetSeconds,
                hasEnd() ? untilSeconds + offsetSeconds : NO_END_SECONDS,
                action,
                validators,
                peers,
                gateways,
                conflictingUnitCount,
                lossPercent,
                delayMs,
                skewMs,
                rollbackSeconds,
                coreCount,
                addedCount,
                removedValidators,
                newRecipientCount,
                newSharesRecipients,
                newUnitBytes);
    }
}
