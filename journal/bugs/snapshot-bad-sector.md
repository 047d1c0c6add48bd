# An unreadable snapshot prevented every start

**Found by:** an independent tester (a model) of the storage tools.

**How it showed:** Each start exited with 1, although an older snapshot and the blocks reproduced the newest.

**Cause:** Only damage, not a read error, led to the older snapshot.

**Fix:** The start skips an unreadable snapshot and keeps its file. It fails, with no change, if the blocks do not reach that
height, so an outage costs no signing record.

**Test:** `RepairTest.startsFromAnOlderSnapshotIfTheNewestIsUnreadable`, which failed without the fix, and
`keepsTheSigningRecordWhileAnInstalledSnapshotIsUnreadable`. The reproduction passes.

**Cost:** None.
