package org.nauset.consensus.port;

import org.jspecify.annotations.Nullable;

/**
 * Whether this validator takes part in ordering, and whether the cluster depends on it.
 *
 * @param hasStoppedSigning true if the cluster has advanced for several seconds without a durable own unit
 * @param restartObstacle why stopping this validator could pause ordering, or null
 * @param wipeObstacle why deleting its data directory could pause ordering or lose blocks, or null
 */
public record MaintenanceStatus(
        boolean isMuted,
        boolean hasStoppedSigning,
        @Nullable String restartObstacle,
        @Nullable String wipeObstacle) {
    public static final MaintenanceStatus STARTING = new MaintenanceStatus(false, false, "starting", "starting");

    /** An older status proves nothing about the present. */
    public static final long MAX_AGE_MILLIS = 5000;

    MaintenanceStatus withAge(long ageMillis) {
        if (ageMillis <= MAX_AGE_MILLIS) {
            return this;
        }
        String obstacle = "the consensus thread has completed no step for seconds=" + ageMillis / 1000;
        return new MaintenanceStatus(isMuted, /* hasStoppedSigning= */ true, obstacle, obstacle);
    }
}
