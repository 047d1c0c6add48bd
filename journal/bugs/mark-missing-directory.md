# `mark-recovering` marked a directory that did not exist

**Found by:** a review of the known limits; an independent tester (a model) then showed it on real processes.

**How it showed:** The command ran before the restored volume was mounted, and printed "Marked". The real backup then signed a
round twice.

**Cause:** It opened the store, which creates what is missing.

**Fix:** Both `mark-recovering` and `unmark-recovering` fail unless the directory has a segment.

**Test:** `RecoveryMarkTest.changesNeitherAMissingDirectoryNorAnEmptyMountPoint`, which fails without the check.
`markStaysOnADirectoryWithoutASigningRecord`
relied on the created store, and now creates it itself. The reproduction passes.

**Cost:** A script that marks a missing directory now fails; that directory needs no mark.
