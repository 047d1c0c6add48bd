package org.nauset.validator.runtime;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.ConsensusCore;
import org.nauset.consensus.port.CoreStatus;
import org.nauset.protocol.unit.ForkProof;
import org.nauset.storage.LogStore;
import org.nauset.validator.api.ServiceStatus;
import org.nauset.validator.config.ValidatorConfig;
import org.nauset.validator.peer.PeerTransport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the consensus thread's state visible to other threads, and logs phase changes. */
final class StatusPublisher {
    private static final Logger LOGGER = LoggerFactory.getLogger(StatusPublisher.class);

    private final ValidatorConfig config;
    private final StatusSampler sampler;

    private volatile @Nullable ServiceStatus status;
    private volatile List<ForkProof> forkProofs = List.of();
    private volatile long publishedNanos;

    StatusPublisher(ValidatorConfig config, PeerTransport transport, LogStore store) {
        this.config = config;
        sampler = new StatusSampler(config.genesis().getValidatorCount(), transport::isConnected, store);
    }

    /** Called on the consensus thread. */
    void publishStatus(ConsensusCore core) {
        ServiceStatus previous = status;
        CoreStatus current = core.getStatus();
        if (current.mutedValidators().size() != forkProofs.size()) {
            forkProofs = List.copyOf(core.listForkProofs());
        }
        if (previous == null || previous.core().phase() != current.phase()) {
            LOGGER.info(
                    "validatorIndex={} enters phase={} at certifiedHeight={}, clusterHeight={}, lastSignedRound={}",
                    config.validatorIndex(),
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
                    "validatorIndex={} has stopped signing at lastSignedRound={}, quorumRound={}",
                    config.validatorIndex(),
                    current.lastSignedRound(),
                    current.quorumRound());
        }
        publishedNanos = System.nanoTime();
        status = sampler.createStatus(current, publishedNanos);
    }

    private static boolean isSigning(CoreStatus status) {
        return status.phase() == CoreStatus.Phase.ACTIVE
                && !status.maintenance().hasStoppedSigning();
    }

    /** Only after the first publishStatus. */
    ServiceStatus getStatus() {
        return Objects.requireNonNull(status);
    }

    List<ForkProof> getForkProofs() {
        return forkProofs;
    }

    /** The time since the consensus thread last completed a step. */
    Duration getStatusAge() {
        return Duration.ofNanos(System.nanoTime() - publishedNanos);
    }
}
