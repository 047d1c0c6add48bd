# A subdirectory named like a date stopped every start

**Found by:** an independent tester (a model) of the operator's tools.

**How it showed:** With a copy in `data/20270108/`, the start and the audit reported an intact segment as missing.

**Cause:** Any name of eight digits counted as a subdirectory of the store, with all files in it.

**Fix:** A listing omits files whose number does not belong in their subdirectory.

**Test:** `RepairTest.ignoresACopyInASubdirectoryWithEightDigits`, which failed without the fix.

**Cost:** None.
