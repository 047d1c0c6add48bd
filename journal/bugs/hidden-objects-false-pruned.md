# A bucket that hid its objects caused PRUNED

**Found by.** A review of the known limits.

**Symptom.** A validator that had lost its archive directory answered `PRUNED` while its bucket listed new objects but hid older ones.

**Cause.** Absence from a listing counted as proof of a loss. No reply tells a hidden object from a lost one.

**Fix.** With an object store, only `archive_first_height` ends the history. Above it, a missing block is `UNAVAILABLE`, and the failing metric and the log name the value that would give the blocks up.

Two alternatives were rejected without building them. A record of gaps in the bucket can be hidden too, and only a validator that never lost its directory could write one. A flag for a rebuilt directory cannot tell a new member from one that has lost both volumes, and would need the height of the loss.

**Tests.** `ObjectFailureTest.bucketThatHidesOldObjectsPrunesAndOverwritesNothing`. `ObjectStorageTest.onlyTheSettingConfirmsALossBeforeANewBucket` replaces the test that required the wrong inference.

**Cost.** A member that adds a bucket to a cluster that has pruned must set `archive_first_height`, as the manual already said. Until then, a gateway that needs its `PRUNED` waits.
