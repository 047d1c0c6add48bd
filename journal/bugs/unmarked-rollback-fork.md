# K10: an old disk without the mark signed a round twice

**Found by** reading, and shown on real processes by an independent tester (a model). A validator started from a copy of its data directory that
lacked one unit, which only an unreachable peer held. It signed that round again and was muted.

**Cause.** All evidence of what it had signed was in the directory that had been rolled back.

**Fix.** When a unit is durable, and before it is sent, the validator writes its epoch and round to `signed-round` in the epoch key directory. A log that is
behind that file is stale, and the validator recovers. The file can only lag, so it needs no fsync and never accuses an original disk. It also
protects a backup whose mark was forgotten or went into the wrong directory.

The first version wrote the file on a background thread, after the unit had left. Seed 5004661 of that commit killed the validator in between, and it signed twice.

| Rejected without building | Reason |
|---|---|
| Bind the directory to its inode or volume | It misses a rollback in place, and sends every moved directory into recovery. More than f of those stop the cluster |
| Ask q peers at every start | With exactly q validators running, none could restart |

**What cannot be fixed.** If the key directory is rolled back too, as with a snapshot of the machine, then the disks and the replies of q - 1 peers
can be those of a plain restart. After a restart with exactly q validators running, the validator must sign, and the round that it must sign can be the one
that it has forgotten. Only the operator's mark can tell. A key directory that is not writable, or a power loss before the file is written back, leaves the same gap.

**Tests.** `SigningPermissionTest.unmarkedBackupDoesNotRepeatAUnitThatOnlyAnUnreachablePeerHolds` failed with the check removed. Its variant for
a machine snapshot is an expected failure. The simulator now leaves rollbacks unmarked in every epoch.

**Cost.** One write of 44 bytes per unit, into the page cache, on the consensus thread; a key directory that hangs now stalls its validator. Data directories of more than f validators that are restored without their marks
now stop the cluster, where they could have forked its order.
