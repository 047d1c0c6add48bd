# Backfill filled the disk far beyond `retention_bytes`

**Found by:** an independent tester (a model) of the storage tools.

**How it showed:** A validator with a limit of 40 MiB backfilled 160 MiB, stopped signing, and stayed full.

**Cause:** Its open segment had blocks from before the gap, so retention removed no block file. Backfill paused only at 512 MiB of
excess, or on a full disk.

**Fix:** The log moves to a new segment after it installs a snapshot. Retention removes block files whenever they alone exceed the
limit. Backfill pauses below `min_free_disk_bytes`, and above the limit below twice that.

**Test:** `RetentionTest.endsABackfillAtTheLimitAlthoughTheOpenSegmentHasOlderBlocks` and `pausesABackfillBeforeTheDiskIsFull`,
which failed without the fix. The reproduction passes.

**Cost:** A nearly full data directory also repairs no block until it has space.
