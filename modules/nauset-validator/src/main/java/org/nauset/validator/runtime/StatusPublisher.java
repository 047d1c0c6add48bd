package org.nauset.validator.runtime;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.epoch.EpochRunner;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.consensus.port.EpochStatus;
import org.nauset.protocol.control.ChangeStatus;
import org.nauset.protocol.control.ControlRecord;
import org.nauset.protocol.epoch.EpochChain;
import org.nauset.validator.api.EpochService;
import org.nauset.validator.api.ServiceStatus;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the consensus thread's state visible to other threads, and logs phase changes. */
final class StatusPublisher implements EpochService {
    private static final Logger LOGGER = LoggerFactory.getLogger(StatusPublisher.class);

    /** A younger status is not copied, because every submission reads it. */
    private static final long MIN_APPLIED_AGE_MILLIS = 500;

    private final String nodeName;
    private final EpochRunner runner;
    private final StatusSampler sampler;
    private final Runnable wakeUpCallback;

    private volatile @Nullable ServiceStatus status;
    private volatile @Nullable ChangeStatus changeStatus;
    private volatile EpochForks forks = new EpochForks(0, List.of());
    private volatile long publishedNanos;
    private volatile long nextChangeSampleNanos = System.nanoTime();
    private BiConsumer<EpochStatus, EpochStatus> epochListener = (_, _) -> {};

    /** @param wakeUpCallback makes the consensus thread run a step */
    StatusPublisher(String nodeName, EpochRunner runner, StatusSampler sampler, Runnable wakeUpCallback) {
        this.nodeName = nodeName;
        this.runner = runner;
        this.sampler = sampler;
        this.wakeUpCallback = wakeUpCallback;
    }

    /** The listener gets the previous and the new status when the epoch, the role or the proposal has changed. Set it before the consensus thread starts. */
    void setEpochListener(BiConsumer<EpochStatus, EpochStatus> listener) {
        epochListener = listener;
    }

    /** Called on the consensus thread. */
    void publishStatus() {
        ServiceStatus previous = status;
        CoreStatus current = runner.getStatus();
        EpochStatus epoch = runner.getEpochStatus();
        if (current.mutedValidators().size() != forks.proofs().size()
                || epoch.epoch().getNumber() != forks.epoch()) {
            forks = new EpochForks(epoch.epoch().getNumber(), List.copyOf(runner.listForkProofs()));
        }
        logChanges(previous, current);
        publishedNanos = System.nanoTime();
        boolean hasEpochChanged = previous != null && hasChanged(previous.epoch(), epoch);
        if (hasEpochChanged || publishedNanos - nextChangeSampleNanos >= 0) {
            nextChangeSampleNanos = publishedNanos + StatusSampler.SAMPLE_INTERVAL_NANOS;
            changeStatus = runner.getChangeStatus();
        }
        status = sampler.createStatus(current, epoch, publishedNanos);
        if (previous != null && hasEpochChanged) {
            epochListener.accept(previous.epoch(), epoch);
        }
    }

    private static boolean hasChanged(EpochStatus previous, EpochStatus current) {
        return previous.epoch().getNumber() != current.epoch().getNumber()
                || previous.role() != current.role()
                || previous.change().counter() != current.change().counter();
    }

    private void logChanges(@Nullable ServiceStatus previous, CoreStatus current) {
        if (previous == null || previous.core().phase() != current.phase()) {
            LOGGER.info(
                    "{} enters phase={} at certifiedHeight={}, clusterHeight={}, lastSignedRound={}",
                    nodeName,
                    current.phase(),
                    current.certifiedHeight(),
                    current.clusterHeight(),
                    current.lastSignedRound());
        }
        if (previous != null
                && isSigning(previous.core())
                && current.phase() == CoreStatus.Phase.ACTIVE
                && !isSigning(current)) {
            LOGGER.warn(
                    "{} has stopped signing at lastSignedRound={}, quorumRound={}",
                    nodeName,
                    current.lastSignedRound(),
                    current.quorumRound());
        }
    }

    private static boolean isSigning(CoreStatus status) {
        return status.phase() == CoreStatus.Phase.ACTIVE
                && !status.maintenance().hasStoppedSigning();
    }

    /** Only after the first publishStatus. It ages while the consensus thread is blocked, as on a hung disk. */
    ServiceStatus getStatus() {
        long ageMillis = getStatusAge().toMillis();
        ServiceStatus published = Objects.requireNonNull(status);
        return ageMillis < MIN_APPLIED_AGE_MILLIS ? published : published.withAge(ageMillis);
    }

    @Override
    public EpochForks getForks() {
        return forks;
    }

    @Override
    public EpochChain getEpochChain() {
        return runner.getEpochChain();
    }

    @Override
    public ChangeStatus getChangeStatus() {
        return Objects.requireNonNull(changeStatus);
    }

    @Override
    public void addApprovals(ControlRecord record) {
        runner.addApprovals(record);
        nextChangeSampleNanos = System.nanoTime();
        wakeUpCallback.run();
    }

    /** The time since the consensus thread last completed a step. */
    Duration getStatusAge() {
        return Duration.ofNanos(System.nanoTime() - publishedNanos);
    }
}
