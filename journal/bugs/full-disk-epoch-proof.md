# A validator with a full or read-only key directory exited at an epoch boundary

**Found by.** An independent tester (a model) of stalls, on real processes.

**How it showed.** Exit code 1, with `cannot write .../keys/epochs/proof-2: No space left on device`.

**Cause.** Four writes of the epoch proof and of the entered epoch let `SecretStoreException` end the process. A failed erasure
was not repeated before the next start.

**Fix.** `EpochRunner` repeats a refused write every second, with no core running, also at a start. A refused proof from a peer is
requested again after 3 s. A failed erasure is repeated every 30 s. `/maintenancez` is 503 between two epochs.

**Test.** `EpochBoundaryTest.validatorWaitsAtTheBoundaryUntilItsKeyDirectoryIsWritable`,
`validatorSignsNothingInAnEpochUntilItHasRecordedIt` and `EpochFailureTest.failedErasureIsRepeated`. All failed without the fix.
The reproduction passes.

**Cost.** The waiting validator follows no block of the next epoch. A start still fails if the file of the entered epoch has been
lost and cannot be written again.
