# An observer's start and two commands failed on a full disk

**Found by:** an independent test.

**How it showed:** `observer demote` and `mark-recovering` failed, and the latter logged a limit that was not configured. An observer exited at its start if its `epoch_file` had a newer epoch. A full disk that blocked a reconfiguration was not named in `obstacles`.

**Cause:** Each created a new file, without the validator's reserve.

**Fix:** The role file has a fixed size and is overwritten in place. Offline commands use the start's reserve. An observer starts without the imported proofs, which its core then requests. The status of a change names a full disk. A validator still exits if it cannot store imported proofs, because it may know no peer without them and would wait for ever.

**Test:** `PromotionStateTest`, `ObserverStartTest` and `EpochBoundaryTest.validatorWithAFullDiskReportsItAsItsObstacle`. `mark-recovering` has no test of its own. The start and both commands were repeated on a full ext4 volume.

**Cost:** None.

**Later.** `OfflineStoreTest.marksADataDirectoryOnAFullDisk` covers the mark on a simulated disk, and fails with the fix reverted.
