package org.nauset.simulator.fault;

/** What one fault does. The Javadoc of this package describes the kinds. */
enum FaultKind {
    KILL,
    PAUSE,
    POWER_LOSS,
    POWER_LOSS_AFTER_UNIT,
    POWER_LOSS_IN_RECOVERY,
    POWER_LOSS_IN_CHANGE,
    DISK_WIPE,
    MACHINE_LOSS,
    DISK_ROLLBACK,
    FLIPPED_BYTE,
    FLIPPED_OLD_BYTE,
    FLIPPED_ARCHIVE_BYTE,
    ARCHIVE_WIPE,
    ARCHIVE_OUTAGE,
    READ_ERRORS,
    DISK_FULL,
    KEY_DIRECTORY_FULL,
    SLOW_DISK,
    CLOCK_SKEW,
    PARTITION,
    STALL,
    ONE_WAY_PARTITION,
    LINK_STALL,
    CONNECTION_RESET,
    BULK_OUTAGE,
    SLOW_LINK,
    MESSAGE_LOSS,
    PERMANENT_STOP
}
