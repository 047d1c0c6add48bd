# A slow object store passed for damaged objects

**Found by** an independent test of [the confirmation of damage](../object-verification.md). At 100 kB/s, every frame of 1 MiB timed out, and an intact object was fetched from peers again. No release has this bug.

**Cause.** The reference objects were a few kilobytes long, so their reads kept succeeding.

**Fix.** Before the verdict, the failed range is read at the reference's size. If that succeeds, the failure is the store's, and nothing is rebuilt.

**Test.** `ConfirmingStoreTest.storeThatIsTooSlowForALargeRangeHasNoDamage` failed without the fix.

**Cost.** While the references are smaller than a frame, damage that spares the start of its frame is reported as a failing store, and not rebuilt.
