# One unreadable segment header disabled the archive

**Found by:** an independent tester (a model) of the storage tools.

**How it showed:** After a restart, the intact archive was neither served nor filled.

**Cause:** Each mount read the format version of the oldest segment, and failed on the read error.

**Fix:** An unreadable header counts as a damaged one.

**Test:** `ArchiveTest.servesAndFillsTheArchiveDespiteAnUnreadableSegmentHeader`, which failed without the fix. The reproduction
passes.

**Cost:** None.
