# Archiving never resumed after a network volume had returned

**Found by:** an independent tester (a model) of the storage tools.

**How it showed:** Every retry failed with "is locked by another store in this process".

**Cause:** Closing the lock file threw, so the directory stayed in the set of locked ones.

**Fix:** It leaves the set in any case. A failed close no longer skips the deletion of a staged file or the closing of other
segments, and a failed lock closes its file.

**Test:** `LocalDiskTest.locksADirectoryAgainAfterAFailedRelease`, which failed without the fix. The reproduction passes.

**Cost:** None.
