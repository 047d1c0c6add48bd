package org.nauset.validator.api;

import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.message.StoredHeights;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.protocol.api.ApiErrors;
import org.nauset.protocol.genesis.Committee;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.protocol.grpc.ErrorCode;
import org.nauset.protocol.grpc.HeightRange;
import org.nauset.protocol.grpc.ValidatorStatus;
import org.nauset.protocol.version.ProtocolRules;
import org.nauset.validator.config.SoftwareVersion;

/** The state of the validator, as the client API reports it and as submissions depend on it. */
public record ServiceStatus(
        CoreStatus core,
        EpochStatus epoch,
        List<Integer> connectedPeers,
        long storedBytes,
        long freeDiskBytes,
        boolean isDiskNearlyFull,
        boolean isDiskFull) {

    /** Ten idle rounds: a cluster with a quorum makes a checkpoint in every round. */
    public static final long CHECKPOINT_TIMEOUT_MILLIS = 5_000;

    /** Longer, so that envelopes wait out a short pause of the cluster instead of being refused. */
    private static final long SUBMISSION_CHECKPOINT_TIMEOUT_MILLIS = 8_000;

    /** A validator that keeps up is at most about three blocks behind the cluster. */
    private static final int MAX_LAG_BLOCK_COUNT = 5;

    private static final int RETRY_DELAY_MILLIS = 1_000;

    /** When a whole cluster starts, that phase lasts under a second, and gateways have no other validator to use. */
    private static final int STARTING_RETRY_DELAY_MILLIS = 250;

    static ApiError createUnavailableError(String message) {
        return ApiErrors.createError(ErrorCode.UNAVAILABLE, message, RETRY_DELAY_MILLIS);
    }

    /** See {@link CoreStatus#withAge}. */
    public ServiceStatus withAge(long ageMillis) {
        return new ServiceStatus(
                core.withAge(ageMillis),
                epoch,
                connectedPeers,
                storedBytes,
                freeDiskBytes,
                isDiskNearlyFull,
                isDiskFull);
    }

    /** The indexes in the core's status are positions in this committee. */
    public Committee getCommittee() {
        return epoch.epoch().committee();
    }

    /** The member indexes of the muted validators. */
    public List<Integer> listMutedMembers() {
        return core.mutedValidators().stream()
                .map(index -> getCommittee().members().get(index).memberIndex())
                .toList();
    }

    /** The other members that create units. A lost connection shows a crash sooner than the rounds do. */
    BitSet findActiveMembers() {
        BitSet members = new BitSet();
        connectedPeers.forEach(members::set);
        members.and(core.findActiveMembers(getCommittee()));
        return members;
    }

    /** Returns why the validator's role keeps it from ordering submissions, or null. */
    @Nullable
    ApiError findRoleError() {
        String cause = switch (epoch.role()) {
            case VOTING -> null;
            case LEAVING -> "the reconfiguration in progress removes it";
            case JOINING -> "no reconfiguration has added it yet";
            case OBSERVING ->
                getCommittee().getRules().supportsVoting()
                        ? "it has no key shares of this epoch"
                        : "it does not vote in protocol_version="
                                + getCommittee().protocolVersion() + "; unless it is catching up, "
                                + ProtocolRules.UPGRADE_STEP;
            case RETIRED -> "a reconfiguration has removed it";
            case OBSERVER -> "it is an observer";
        };
        return cause == null
                ? null
                : createUnavailableError("this validator has role=" + epoch.role() + " in epoch="
                        + getCommittee().epoch() + ": " + cause);
    }

    /** Returns why this validator's state may be stale, or null if it is current. */
    @Nullable
    ApiError findStalenessError() {
        ApiError error = findStalenessError(CHECKPOINT_TIMEOUT_MILLIS);
        return error != null && isDiskFull ? createFullDiskError() : error;
    }

    private @Nullable ApiError findStalenessError(long checkpointTimeoutMillis) {
        if (core.phase() != CoreStatus.Phase.ACTIVE) {
            return ApiErrors.createError(
                    ErrorCode.UNAVAILABLE,
                    "phase=" + core.phase() + " at certifiedHeight=" + core.certifiedHeight() + ", clusterHeight="
                            + core.clusterHeight() + "; expected ACTIVE",
                    core.phase() == CoreStatus.Phase.STARTING ? STARTING_RETRY_DELAY_MILLIS : RETRY_DELAY_MILLIS);
        }
        if (core.millisSinceCheckpoint() > checkpointTimeoutMillis) {
            return createUnavailableError("millisSinceCheckpoint=" + core.millisSinceCheckpoint()
                    + "; expected at most " + checkpointTimeoutMillis
                    + ", so this validator may be cut off from a quorum" + describeMissingUnits());
        }
        return null;
    }

    private String describeMissingUnits() {
        List<Integer> members = listMembersWithoutNextUnit();
        return members.isEmpty() || epoch.role() != EpochStatus.Role.VOTING
                ? ""
                : "; it has no unit above quorumRound=" + core.quorumRound() + " from members=" + members;
    }

    /** During a pause, these are the members for which ordering waits. Returns member indexes. */
    public List<Integer> listMembersWithoutNextUnit() {
        return IntStream.range(
                        0, Math.min(core.newestRounds().size(), getCommittee().getValidatorCount()))
                .filter(index -> core.newestRounds().get(index) <= core.quorumRound())
                .mapToObj(index -> getCommittee().members().get(index).memberIndex())
                .toList();
    }

    /**
     * Returns an error if this validator is behind the cluster. Its queue is then full for a reason of its own, so a
     * gateway should move to another validator rather than limit its application.
     */
    @Nullable
    ApiError findLagError() {
        return core.clusterHeight() - core.certifiedHeight() <= MAX_LAG_BLOCK_COUNT
                ? null
                : createUnavailableError("the queue is full at certifiedHeight=" + core.certifiedHeight()
                        + ", behind clusterHeight=" + core.clusterHeight());
    }

    /** Returns why submissions are refused, or null if they are not. */
    public @Nullable ApiError findSubmissionError() {
        return findServiceError(SUBMISSION_CHECKPOINT_TIMEOUT_MILLIS);
    }

    /** Returns why a submission would not be ordered promptly, or null if it would. */
    public @Nullable ApiError findReadinessError() {
        if (epoch.role() == EpochStatus.Role.OBSERVER) {
            return findStalenessError();
        }
        ApiError error = findServiceError(CHECKPOINT_TIMEOUT_MILLIS);
        // Submissions are not refused for this, because proxies may still order them.
        if (error == null && core.maintenance().hasLateUnits()) {
            return createUnavailableError(
                    "the blocks up to certifiedHeight=" + core.certifiedHeight()
                            + " lack this validator's units of several seconds; its uplink may be congested, or its fsync slow");
        }
        return error == null && epoch.isUnconfirmed() && epoch.change().start() != null
                ? createUnavailableError("certifiedHeight=" + core.certifiedHeight()
                        + " has not reached the fence of this validator's recovery")
                : error;
    }

    private @Nullable ApiError findServiceError(long checkpointTimeoutMillis) {
        if (epoch.isKeyDirectoryUnwritable()) {
            return createUnavailableError(
                    "this validator enters the next epoch once epoch_key_directory is writable; the log has the cause");
        }
        if (epoch.role() != EpochStatus.Role.VOTING) {
            return findRoleError();
        }
        if (core.maintenance().isMuted()) {
            return createUnavailableError("this validator is muted: its key has signed two units for one round");
        }
        if (isDiskFull) {
            return createFullDiskError();
        }
        if (isDiskNearlyFull) {
            return createUnavailableError("the disk is nearly full: freeDiskBytes=" + freeDiskBytes);
        }
        return core.phase() == CoreStatus.Phase.ACTIVE && core.maintenance().hasStoppedSigning()
                ? createUnavailableError(
                        "this validator has stopped signing at lastSignedRound="
                                + core.lastSignedRound() + ", quorumRound=" + core.quorumRound()
                                + "; its peer connections may be slow or unstable, its HSM may be unavailable, or its disk may not complete an fsync")
                : findStalenessError(checkpointTimeoutMillis);
    }

    private ApiError createFullDiskError() {
        return createUnavailableError(
                "the disk is full, so this validator does not sign: freeDiskBytes=" + freeDiskBytes);
    }

    ValidatorStatus.Builder toMessage() {
        return ValidatorStatus.newBuilder()
                .setPhase(ValidatorStatus.Phase.valueOf(core.phase().name()))
                .setSoftwareVersion(SoftwareVersion.VERSION)
                .setLastSignedRound(core.lastSignedRound())
                .setQuorumRound(core.quorumRound())
                .setDecidedHeight(core.decidedHeight())
                .setCertifiedHeight(core.certifiedHeight())
                .setNextPosition(core.nextPosition())
                .setClusterHeight(core.clusterHeight())
                .setMissingBlockHeight(core.missingBlockHeight())
                .setMillisSinceCheckpoint(core.millisSinceCheckpoint())
                .addAllNewestRounds(core.newestRounds())
                .addAllMutedValidators(listMutedMembers())
                .setEpoch(getCommittee().epoch())
                .setProtocolVersion(getCommittee().protocolVersion())
                .setNewestProtocolVersion(ProtocolRules.NEWEST_VERSION)
                .addAllMembers(getCommittee().listMemberIndexes())
                .setRole(ValidatorStatus.Role.valueOf(epoch.role().name()))
                .setRetainedUnitCount(core.retainedUnitCount())
                .setPendingBytes(core.pendingBytes())
                .setFetchRequestCount(core.fetchRequestCount())
                .setVerifiedSignatureCount(core.verifiedSignatureCount())
                .setCoinDecisionCount(core.coinDecisionCount())
                .addAllConnectedPeers(connectedPeers)
                .setStoredBytes(storedBytes)
                .setFreeDiskBytes(freeDiskBytes)
                .setIsDiskNearlyFull(isDiskNearlyFull)
                .setIsDiskFull(isDiskFull)
                .addAllStoredHeights(
                        StoredHeights.createBounded(core.backfill().storedHeights()).heights().listRanges().stream()
                                .map(range -> HeightRange.newBuilder()
                                        .setFirstHeight(range.first())
                                        .setLastHeight(range.last())
                                        .build())
                                .toList())
                .setMissingBlockCount(core.backfill().missingHeights().countValues())
                .setUnobtainableBlockCount(core.backfill().unobtainableHeights().countValues())
                .setHasStoppedSigning(!core.maintenance().isContributing())
                .setIsSafeToRestart(core.maintenance().restartObstacle() == null)
                .setIsSafeToWipe(core.maintenance().wipeObstacle() == null)
                .setMaintenanceObstacle(
                        Objects.requireNonNullElse(core.maintenance().wipeObstacle(), ""));
    }
}
