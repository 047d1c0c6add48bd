package org.nauset.validator.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.nauset.protocol.control.SampleChange;

/** Every check outlasts its request, as with a slow HSM. */
class SecretCheckTest {
    private final Queue<Runnable> runningChecks = new ArrayDeque<>();
    private @Nullable String lostSecret;
    private long nowNanos;
    private final SecretCheck check =
            new SecretCheck(_ -> lostSecret, runningChecks::add, Duration.ZERO, () -> nowNanos);

    @Test
    void reportsALostKeyThatASlowCheckHasFound() {
        lostSecret = "the token lacks the wrapping key";
        assertThat(check.findObstacle(SampleChange.EPOCH)).contains("waits for the HSM");
        runningChecks.remove().run();

        assertThat(check.findObstacle(SampleChange.EPOCH)).isEqualTo(lostSecret);
    }

    @Test
    void permitsMaintenanceOnlyWhileTheResultIsRecent() {
        check.findObstacle(SampleChange.EPOCH);
        runningChecks.remove().run();
        assertThat(check.findObstacle(SampleChange.EPOCH)).isNull();

        nowNanos += TimeUnit.SECONDS.toNanos(61);

        assertThat(check.findObstacle(SampleChange.EPOCH)).contains("waits for the HSM");
        assertThat(runningChecks).hasSize(1);
    }
}
