package org.nauset.consensus.port;

/** What the next own unit waits for. */
public enum RoundWait {
    /** A quorum of admitted units. */
    UNITS,
    /** Admitted units that are not linkable yet, or whose creators are proven faulty. */
    PARENTS,
    /** The round interval, or the idle one. */
    INTERVAL,
    /** A longer interval, because signatures await their checks. */
    CHECKS,
    /** A longer interval, because decided blocks await their checkpoints. */
    CHECKPOINTS,
    /** A limit on signatures, batches, uncertified heights or disk space, or the permission to sign. */
    PAUSE,
    /** The signature of a remote validator key. */
    SIGNATURE,
    /** The fsync of the previous own unit. */
    SYNC,
    /** The paced copies of the next unit's payload have not all left. */
    UPLINK
}
