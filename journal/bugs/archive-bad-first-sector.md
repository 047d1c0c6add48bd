# One unreadable sector stopped all archiving

**Found by:** an independent tester (a model) of the storage tools.

**How it showed:** The first sector of an old archive file failed. The file was never replaced, and no new block was archived.

**Cause:** A read error of the header failed every open of the file, including that for its replacement. The filler always retried
the lowest file first.

**Fix:** An unreadable header is ignored like a damaged one. A complete replacement does not read the old file. A file whose
publication fails twice waits for 10 s, so that the others advance.

**Test:** `ArchiveTest.replacesAFileWithAnUnreadableHeader` and `archivesNewBlocksWhileAnOlderFileCannotBeReplaced`, which failed
without the fix. The reproduction passes.

**Cost:** While one file cannot be replaced, `nauset_archive_failing` is 1 only at each attempt; the lag or the unrepaired blocks
stay above 0.
