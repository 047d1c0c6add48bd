package org.nauset.validator.runtime;

import io.grpc.ServerInterceptor;
import java.util.List;
import org.nauset.consensus.crypto.ClusterContext;
import org.nauset.consensus.message.VerifiedMessage;
import org.nauset.consensus.port.CoreDecorator;
import org.nauset.consensus.port.CoreSettings;
import org.nauset.metrics.MetricRegistry;
import org.nauset.storage.disk.Disk;
import org.nauset.validator.monitoring.ProcessMetrics;

/** Hooks for the lab. The core is decorated in each epoch in which the validator votes; the defaults change nothing. */
public interface ValidatorExtensions extends CoreDecorator {
    /** What production uses. */
    ValidatorExtensions NONE = new ValidatorExtensions() {};

    /** Decorates the data directory, not the archive directory. */
    default Disk decorateDisk(Disk disk) {
        return disk;
    }

    default CoreSettings decorateSettings(CoreSettings settings) {
        return settings;
    }

    /** Runs on the consensus thread, before the core of an epoch is decorated. */
    default void handleEpochStart(ClusterContext cluster) {}

    /** Runs on a peer event loop. Returns message. */
    default VerifiedMessage observeDecodedMessage(VerifiedMessage message) {
        return message;
    }

    /**
     * Runs on the consensus thread, after each step of the core and before the network is flushed.
     *
     * @return the monotonic milliseconds by which to call it again
     */
    default long runStep() {
        return Long.MAX_VALUE;
    }

    /** Returns what the validator closes when it stops. */
    default AutoCloseable registerProcessMetrics(MetricRegistry metrics) {
        return new ProcessMetrics(metrics);
    }

    /** The interceptors see each authorized client call. */
    default List<ServerInterceptor> getInterceptors() {
        return List.of();
    }
}
