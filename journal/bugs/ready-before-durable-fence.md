# One crash of a reinstated member stopped the cluster for good

**Found by.** An independent tester (a model) of the core, on real processes.

**How it showed.** An absent member with an empty data directory recovered as an observer, signed `ready`, and got SIGKILL. It entered
the next epoch as recovering. That committee had another absent member, so no quorum could answer it, and no block followed.

**Cause.** The [fix for reinstated members](reinstated-recovering-members.md) read the fence from memory. Only a voter's next unit
synced it, and an observing or muted validator signs none.

**Fix.** Setting the fence requests a sync, and the validator counts as unconfirmed until that has completed.

**Test.** `EpochBoundaryTest.observerThatCrashesAfterItsReadySignatureKeepsItsFence`. It failed without the fix, and with a slow disk
also with the sync alone.

**Cost.** One fsync per recovery.
