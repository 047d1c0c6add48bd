# Segments that 0.1.0 had released stayed for ever

**Found by:** an independent tester (a model) of upgrades.

**How it showed:** After an upgrade during the copy of a segment, it stayed in the data directory, and the audit and `export`
reported a gap.

**Cause:** The new release deleted nothing below the retained segment, and the offline reader took the directory for an old
archive.

**Fix:** Retention deletes segments of format 1 below that point once the archive has checked their blocks. A directory with a
snapshot is never an archive.

**Test:** `StoredArchiveTest.deletesAReleasedSegmentOnlyAfterItsConversion`, which fails without the deletion.
The reproduction passes.

**Cost:** None.
