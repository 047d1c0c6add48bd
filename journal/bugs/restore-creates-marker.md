# A restored backup created an archive in the mount point

**Found by:** an independent tester (a model) of the storage tools.

**How it showed:** After `mark-recovering` on a backup that was older than the archive, the validator wrote 29 files into the
empty mount point and reported no failure.

**Cause:** A log with a signing record counted as intact, and one without a recorded archive created the marker.

**Fix:** The validator no longer creates the marker ([K7](k7-archive-in-mount-point.md)), and a marked log counts as one that
may have had an archive.

**Test:** `ArchiveMountTest.createsNoArchiveInAnEmptyMountPoint`, which failed without the fix, and the case `restored` of
`InitArchiveTest`. The reproduction passes. Its variant with a lost data directory needed a copy that lets `mark-recovering`
refuse; that passes too.

**Cost:** None beyond K7.
