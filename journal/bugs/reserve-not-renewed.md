# The start reserve was not written again

**Found by:** an independent tester (a model) who reviewed the storage fixes.

**How it showed:** After a start on a full disk had deleted the file, a restart at the next full disk failed.

**Cause:** Only a start with free space wrote it.

**Fix:** The running store writes it as soon as there is space.

**Test:** `StoreCrashTest.startsAndRemovesOldBlocksWithoutAnyFreeByte`, which failed without the fix. The reproduction passes.

**Cost:** None.
