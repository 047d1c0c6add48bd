package org.nauset.consensus.port;

import org.jspecify.annotations.Nullable;

/**
 * Whether this validator takes part in ordering, and whether the cluster depends on it.
 *
 * @param hasStoppedSigning true if the cluster has advanced for several seconds without a durable own unit, or the next one has
 *     waited as long for its signature or its sync
 * @param hasLateUnits true if the cluster has advanced for several seconds without ordering a unit that this validator had signed
 * @param restartObstacle why stopping this validator could pause ordering, or null
 * @param wipeObstacle why deleting its data directory could pause ordering or lose blocks, or null
 */
public record MaintenanceStatus(
        boolean isMuted,
        boolean hasStoppedSigning,
        boolean hasLateUnits,
        @Nullable String restartObstacle,
        @Nullable String wipeObstacle) {
    public static final MaintenanceStatus STARTING = new MaintenanceStatus(false, false, false, "starting", "starting");

    /** An older status proves nothing about the present. */
    public static final long MAX_AGE_MILLIS = 5000;

    /** True if own units are signed and ordered in time. */
    public boolean isContributing() {
        return !hasStoppedSigning && !hasLateUnits;
    }

    public MaintenanceStatus withObstacles(@Nullable String newRestartObstacle, @Nullable String newWipeObstacle) {
        return new MaintenanceStatus(isMuted, hasStoppedSigning, hasLateUnits, newRestartObstacle, newWipeObstacle);
    }

    MaintenanceStatus withAge(long ageMillis) {
        if (ageMillis <= MAX_AGE_MILLIS) {
            return this;
        }
        String obstacle = "the consensus thread has completed no step for seconds=" + ageMillis / 1000;
        return new MaintenanceStatus(isMuted, /* hasStoppedSigning= */ true, hasLateUnits, obstacle, obstacle);
    }
}
