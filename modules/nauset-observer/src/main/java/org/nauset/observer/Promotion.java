package org.nauset.observer;

import com.google.common.util.concurrent.Uninterruptibles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.nauset.protocol.file.ConfigFile;
import org.nauset.protocol.file.NetworkAddress;
import org.nauset.validator.config.NetworkConfig;
import org.nauset.validator.monitoring.HealthProbe;
import org.nauset.validator.monitoring.MonitoringServer.Health;

/**
 * Asks a running {@link ObserverProcess} on this host to change its role, and waits for it. No check here is needed for safety: the
 * promoted validator has no signing record, so it recovers, and signs only while no other process with its keys does.
 */
public final class Promotion {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

    private final ObserverConfig config;
    private final Duration timeout;

    public Promotion(ObserverConfig config, Duration timeout) {
        this.config = config;
        this.timeout = timeout;
    }

    /**
     * Checks everything but the first site, and changes nothing.
     *
     * @throws PromotionException if the validator could not vote after a promotion
     */
    public void checkStandby() {
        String obstacle = Standby.load(config).findKeyObstacle();
        if (obstacle == null) {
            Health health = HealthProbe.requestHealth(config.metricsListenAddress(), "/readyz");
            obstacle = health == null
                    ? describeSilence(config.metricsListenAddress())
                    : health.isHealthy() ? null : health.detail();
        }
        if (obstacle != null) {
            throw new PromotionException("the standby is not ready: " + obstacle);
        }
    }

    /**
     * Safe to repeat.
     *
     * @param isForced true to promote although the first site runs, or the current shares are missing
     * @return null once the validator signs, or why it can only follow blocks
     */
    public @Nullable String promoteObserver(boolean isForced) {
        Standby standby = Standby.load(config);
        String keyObstacle = standby.findKeyObstacle();
        if (readState() != PromotionState.VALIDATOR) {
            if (readState() != PromotionState.PROMOTING) {
                checkObstacles(keyObstacle, isForced);
                PromotionState.PROMOTING.write(config.stateDirectory());
            }
            waitUntilClear(() -> readState() == PromotionState.PROMOTING ? "the observer has not stopped yet" : null);
        }
        NetworkAddress address = standby.validator().network().metricsListenAddress();
        waitUntilClear(() -> {
            if (readState() != PromotionState.VALIDATOR) {
                throw new PromotionException(
                        "the promotion has failed or was reverted; the observer's log has the cause");
            }
            Health health = HealthProbe.requestHealth(address, keyObstacle == null ? "/readyz" : "/livez");
            return health == null ? describeSilence(address) : health.isHealthy() ? null : health.detail();
        });
        return keyObstacle;
    }

    /**
     * Safe to repeat.
     *
     * @return false if the process is not running, so that the demotion takes effect at its next start
     */
    public boolean demoteValidator() {
        if (readState() == PromotionState.OBSERVER) {
            return true;
        }
        Path validatorFile = config.validatorConfigFile();
        boolean isRunning = HealthProbe.requestHealth(config.metricsListenAddress(), "/livez") != null
                || (validatorFile != null
                        && HealthProbe.requestHealth(
                                        NetworkConfig.readMetricsAddress(ConfigFile.read(validatorFile)), "/livez")
                                != null);
        PromotionState.DEMOTING.write(config.stateDirectory());
        if (isRunning) {
            waitUntilClear(() -> readState() == PromotionState.OBSERVER ? null : "the observer has not started yet");
        }
        return isRunning;
    }

    private void checkObstacles(@Nullable String keyObstacle, boolean isForced) {
        Health health = HealthProbe.requestHealth(config.metricsListenAddress(), "/promotionz");
        if (health == null) {
            throw new PromotionException(
                    describeSilence(config.metricsListenAddress()) + "; start `nauset observer run` first");
        }
        List<String> obstacles = Stream.of(keyObstacle, health.isHealthy() ? null : health.detail())
                .filter(Objects::nonNull)
                .toList();
        if (!isForced && !obstacles.isEmpty()) {
            throw new PromotionException(
                    "nothing was changed: " + String.join("; ", obstacles) + ". Use --force to promote regardless");
        }
    }

    /** @param obstacleFinder returns null once the wait is over */
    private void waitUntilClear(Supplier<@Nullable String> obstacleFinder) {
        long deadlineNanos = System.nanoTime() + timeout.toNanos();
        for (String obstacle;
                (obstacle = obstacleFinder.get()) != null;
                Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL)) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                throw new PromotionException(
                        "the request stays in effect, but is incomplete after timeoutSeconds=%s: %s"
                                .formatted(timeout.toSeconds(), obstacle));
            }
        }
    }

    private PromotionState readState() {
        return PromotionState.read(config.stateDirectory());
    }

    private static String describeSilence(NetworkAddress address) {
        return "no process answers at metrics_listen_address=" + address;
    }
}
