# K7: an archive started in the unmounted mount point

**Found by:** a review of the known limits; an independent tester (a model) then showed it on real processes.

**How it showed:** Without `init-archive`, a validator filled the empty mount point, and retention deleted the originals. The
mounted volume then hid the only copy. `init-archive`, which the warning recommended, could do the same.

**Cause:** The validator created the marker if its log had never had an archive, and the command created it anywhere.

**Fix:** Only `init-archive` creates the marker, except beside segments of format 1. `ArchiveSetup` refuses a directory without
archive files if the log has had an archive, or is missing, marked or recovering, unless `--new-volume` is given. Recording the
mount point or device instead was rejected: both change legitimately. The very first `init-archive` cannot know that a volume is
missing.

**Test:** `ArchiveMountTest.createsNoArchiveInAnEmptyMountPoint`, which failed without the fix and replaces a test that required
the implicit marker; `InitArchiveTest.initializesNoMountPointOfAnEarlierArchive`, which fails without the refusal.
The reproduction waits for the removal that no
longer happens, so an adapted copy waits 20 s instead, and requires an empty mount point. It passes.

**Cost:** A first archive always needs `init-archive`, also one of release 0.1.0 that has no segment yet. Replacing a lost archive
needs the option.
