# `export` failed on an intact data directory after retention

**Found by:** an independent tester (a model) of the storage tools.

**How it showed:** `position=4025 is not stored`, with no output.

**Cause:** It started at the lowest listed height, which can be a leftover below the retained height, just before a gap.

**Fix:** It starts at the retained position.

**Test:** `OfflineArchiveTest.exportsADataDirectoryFromItsFirstRetainedPosition` and `StoredArchiveTest.auditsEachDirectoryAlone`,
which failed without the fix. The reproduction passes.

**Cost:** None.
