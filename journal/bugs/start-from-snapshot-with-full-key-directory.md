# A validator with a full key directory did not start from a downloaded snapshot

**Found by.** Seed 7519259 on `d4f5b998`.

**How it showed.** A validator downloaded a snapshot of the next epoch, could not record that epoch, and was restarted. Its start failed with
`SecretStoreException`, where it [should wait](full-disk-epoch-proof.md).

**Cause.** The start can wait only if it has replayed no block. It took any height above the epoch's start for a replayed block.

**Fix.** It compares with the stored snapshot's height.

**Test.** `EpochBoundaryTest.validatorStartsFromASnapshotOfAnEpochThatItCouldNotRecord`, which failed without the fix. The seed passes.

**Cost.** None.
