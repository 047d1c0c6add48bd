# The audit and `export` reported damage beside retention

**Found by:** an independent tester (a model) of the storage tools.

**How it showed:** A slow audit printed `invalid_block` for 135 intact blocks, or ended early.

**Cause:** The files were listed once, and the blocks had since moved to archive files that the reader did not know.

**Fix:** Block files are found by name, and the archive is searched again after the data directory. Its heights are listed last.
Without an archive, the audit and the comparison skip what retention has removed meanwhile.

**Test:** `RetentionTest.readerFollowsBlocksThatMoveToTheArchive`, which failed without the fix. The reproduction passes.

**Cost:** None.
