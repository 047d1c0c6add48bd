# K9: a damaged, acknowledged unit passed for a torn tail

**Found by:** a review of the known limits; an independent tester (a model) then showed it on real processes.

**How it showed:** A power loss reverted the sync point by one fsync, and a sector of that fsync read as zeros. The validator
signed its last round again, and was muted.

**Cause:** The sync point was written after the fsync and not synced, so the verdict above it depended on how the bytes looked.
[K16](k16-permanent-stop.md) is the opposite error of that guess.

**Fix:** The sync point is synced before each acknowledgement, and so before any unit is sent. Invalid bytes below it are damage,
and above it never matter. With a damaged sync point, any invalid record is damage. Segments declare this by format version 3;
older ones keep the old rule. One fsync cannot suffice: a sync point written before it would turn every torn write into damage.

**Test:** `SyncPointTest.detectsAnErasedSectorOfTheLastAcknowledgedWriteAfterAPowerLoss` and
`detectsAnErasedSectorWhileTheSyncPointIsDamagedToo`, which failed without the fix. The reproduction reverts the sync point
unconditionally; an adapted copy does so only if no fsync has followed it, which with the fix is never, and requires the damage
warning. It passes.

**Cost:** A second `fdatasync` per acknowledgement. In three alternating runs of `StoreBenchmark DIRECTORY 600 134217728` on a
heavily loaded machine, the median write and sync of a round went from 5.9, 7.3 and 5.3 ms to 7.4, 8.2 and 7.7 ms, and durable
appends from 262,000, 213,000 and 275,000 to 205,000, 179,000 and 194,000 per second. Releases of format 2 refuse the directory
afterwards. The first start after an upgrade still judges the old tail by its bytes.
