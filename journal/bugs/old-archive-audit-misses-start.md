# The audit passed an archive of 0.1.0 without its oldest blocks

**Found by:** an independent tester (a model) of upgrades.

**How it showed:** Without segments 1 to 5, the audit began at height 105 and exited with 0.

**Cause:** For segments, the expected height was lowered only to the lowest one present.

**Fix:** A directory that has only segments of format 1 and no snapshot is an archive, and must start at height 1 (`OfflineLog`).
A data directory always has a snapshot once retention has removed anything.

**Test:** `StoredArchiveTest.auditsAndExportsAnArchiveFromItsFirstHeight`, which failed without the fix. The reproduction passes.

**Cost:** None.
