# The mark could be removed from a disk that was known to be stale

**Found by** an independent tester (a model) of the known bugs. A marked backup logged that it was stale and was killed 10 s later.
`unmark-recovering` then accepted it.

**Cause.** The record of the new state was only queued. A validator that does not sign requests no sync, and the log writes nothing below 32 KiB.

**Fix.** Entering recovery requests a sync. If the process is killed even before that, the [signed round](unmarked-rollback-fork.md) in the key
directory sends it into recovery at its next start.

**Test.** `SigningPermissionTest.staleDiskStaysKnownAfterAPowerLossInAStoppedCluster` failed without the sync.

**Cost.** One fsync per recovery.
