package org.nauset.validator.runtime;

import java.time.Duration;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.nauset.consensus.port.MaintenanceStatus;
import org.nauset.protocol.control.Epoch;
import org.nauset.protocol.grpc.ApiError;
import org.nauset.validator.api.ServiceStatus;
import org.nauset.validator.monitoring.MonitoringServer.Health;

/** The answers of /livez, /readyz and /maintenancez. Thread-safe. */
final class HealthChecks {
    /** Far above any step or garbage collection, so that only a deadlock gets the process restarted. */
    private static final Duration MAX_STATUS_AGE = Duration.ofSeconds(30);

    private static final Duration MAX_REPORTED_STATUS_AGE = Duration.ofMillis(MaintenanceStatus.MAX_AGE_MILLIS);

    /** A hung HSM must not delay the other probes for long. */
    private static final Duration SECRET_CHECK_TIMEOUT = Duration.ofSeconds(1);

    private final Termination termination;
    private final SecretCheck secretCheck;
    private volatile @Nullable StatusPublisher publisher;

    HealthChecks(Termination termination) {
        this(termination, _ -> null);
    }

    /** @param lostSecretFinder returns why the validator could not start again in an epoch, or null. It may block. */
    HealthChecks(Termination termination, Function<Epoch, @Nullable String> lostSecretFinder) {
        secretCheck =
                new SecretCheck(lostSecretFinder, Thread::startVirtualThread, SECRET_CHECK_TIMEOUT, System::nanoTime);
        this.termination = termination;
    }

    void markStarted(StatusPublisher startedPublisher) {
        publisher = startedPublisher;
    }

    /** Returns null if path and query name no check. */
    @Nullable
    Health checkHealth(String path, String query) {
        return switch (path) {
            case "/livez" -> checkLiveness(MAX_STATUS_AGE);
            case "/readyz" ->
                checkStatus("ready", status -> {
                    ApiError error = status.findReadinessError();
                    return error == null ? null : error.getMessage();
                });
            case "/maintenancez" ->
                switch (query) {
                    case "", "operation=wipe" ->
                        checkStatus(
                                "safe to wipe",
                                status -> addLostSecret(
                                        status, status.core().maintenance().wipeObstacle()));
                    case "operation=restart" ->
                        checkStatus(
                                "safe to restart",
                                status -> addLostSecret(
                                        status, status.core().maintenance().restartObstacle()));
                    default -> null;
                };
            default -> null;
        };
    }

    private @Nullable String addLostSecret(ServiceStatus status, @Nullable String obstacle) {
        return obstacle != null
                ? obstacle
                : secretCheck.findObstacle(status.epoch().epoch());
    }

    private Health checkLiveness(Duration maxStatusAge) {
        StatusPublisher current = publisher;
        if (termination.isStopping()) {
            return new Health(false, "stopping");
        } else if (current != null && current.getStatusAge().compareTo(maxStatusAge) > 0) {
            return new Health(
                    false,
                    "the consensus thread has completed no step for seconds="
                            + current.getStatusAge().toSeconds());
        }
        return new Health(true, "live");
    }

    private Health checkStatus(String healthyDetail, Function<ServiceStatus, @Nullable String> obstacleFinder) {
        StatusPublisher current = publisher;
        Health liveness = checkLiveness(MAX_REPORTED_STATUS_AGE);
        if (!liveness.isHealthy()) {
            return liveness;
        } else if (current == null) {
            return new Health(false, "replaying the log");
        }
        String obstacle = obstacleFinder.apply(current.getStatus());
        return obstacle == null ? new Health(true, healthyDetail) : new Health(false, obstacle);
    }
}
