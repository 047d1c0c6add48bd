# The audit checked another record than the validator served

**Found by:** an independent tester (a model) of the storage tools.

**How it showed:** A copy had a forged block of file N in file N + 1. The audit passed, and the validator served the forgery.

**Cause:** Nothing restricted a block file to its own heights, and the two readers chose differently among duplicates. The audit
also trusted the indexes of the copy.

**Fix:** A record outside the heights of its file, or a second one of a height, is damage for both. An index that lists such a
height is rebuilt. The audit scans each block file, and fails if its index names another record.

**Test:** `OfflineArchiveTest.servesNoRecordOutsideTheHeightsOfItsFile`, which failed without the fix. The reproduction needed
`--new-volume` for its lost archive; that copy passes.

**Cost:** Offline tools read each block file twice, the second time from the page cache. Not measured.
