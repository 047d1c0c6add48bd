package org.nauset.consensus.port;

import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.nauset.protocol.genesis.Committee;

/**
 * An immutable view of the core's progress.
 *
 * @param quorumRound the highest round with a quorum of admitted creators
 * @param nextPosition the position after the last certified entry
 * @param clusterHeight a certified height that at least one honest peer has reported
 * @param newestRounds by creator, the highest round of an admitted or ordered unit
 * @param suspectedCreatorCount the creators whose units all need acknowledgements, because f + 1 validators have fetched one
 * @param retainedUnitCount the admitted units in memory
 * @param verifiedSignatureCount the envelope signatures that this validator has checked for other validators' units
 * @param coinDecisionCount the candidates decided with the coin
 * @param quorumCompletionCounts by creator, the rounds in which its unit completed the quorum here
 * @param roundWaitMillis how long own units have waited for each reason; a missing one counts as 0
 * @param isOwnUnitPending an own unit waits for its remote signature or for its sync
 */
public record CoreStatus(
        Phase phase,
        long lastSignedRound,
        long quorumRound,
        long decidedHeight,
        long certifiedHeight,
        long nextPosition,
        long clusterHeight,
        BackfillStatus backfill,
        MaintenanceStatus maintenance,
        ForwardingStatus forwarding,
        long millisSinceCheckpoint,
        List<Long> newestRounds,
        List<Integer> mutedValidators,
        int suspectedCreatorCount,
        int retainedUnitCount,
        long pendingBytes,
        long fetchRequestCount,
        long verifiedSignatureCount,
        long coinDecisionCount,
        List<Long> quorumCompletionCounts,
        Map<RoundWait, Long> roundWaitMillis,
        boolean isOwnUnitPending) {
    /** A distant validator's units arrive up to two rounds late. */
    private static final int ACTIVE_ROUND_COUNT = 3;

    /** Twice the interval of idle rounds. */
    private static final long PAUSE_MILLIS = 1000;

    /** The lowest height that backfill has yet to fetch, or 0. */
    public long missingBlockHeight() {
        return Math.max(0, backfill.missingHeights().getFirst());
    }

    /** The member indexes of the validators with a unit from the last ACTIVE_ROUND_COUNT rounds, except the muted ones. None during a pause. */
    public BitSet findActiveMembers(Committee committee) {
        BitSet members = new BitSet();
        if (millisSinceCheckpoint >= PAUSE_MILLIS) {
            return members;
        }
        for (int index = 0; index < Math.min(newestRounds.size(), committee.getValidatorCount()); index++) {
            if (newestRounds.get(index) > quorumRound - ACTIVE_ROUND_COUNT && !mutedValidators.contains(index)) {
                members.set(committee.members().get(index).memberIndex());
            }
        }
        return members;
    }

    /** This status, as it is after ageMillis without a step of the core. */
    public CoreStatus withAge(long ageMillis) {
        return createCopy(maintenance.withAge(ageMillis), millisSinceCheckpoint + ageMillis);
    }

    public CoreStatus withMaintenance(MaintenanceStatus newMaintenance) {
        return createCopy(newMaintenance, millisSinceCheckpoint);
    }

    private CoreStatus createCopy(MaintenanceStatus newMaintenance, long newMillisSinceCheckpoint) {
        return new CoreStatus(
                phase,
                lastSignedRound,
                quorumRound,
                decidedHeight,
                certifiedHeight,
                nextPosition,
                clusterHeight,
                backfill,
                newMaintenance,
                forwarding,
                newMillisSinceCheckpoint,
                newestRounds,
                mutedValidators,
                suspectedCreatorCount,
                retainedUnitCount,
                pendingBytes,
                fetchRequestCount,
                verifiedSignatureCount,
                coinDecisionCount,
                quorumCompletionCounts,
                roundWaitMillis,
                isOwnUnitPending);
    }

    /** Only an ACTIVE validator accepts submissions. */
    public enum Phase {
        /** Intact disk; waiting for q - 1 peers' replies. */
        STARTING,
        /** Empty, damaged or stale disk; waiting for q peers' replies, then for the rounds to pass the fence. */
        RECOVERING,
        /** Far behind the cluster's certified height. */
        CATCHING_UP,
        ACTIVE
    }
}
