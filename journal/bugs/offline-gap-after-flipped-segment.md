# A data directory keeps an offline gap after a flipped byte

**Found by** the simulator. Seed 9026027 was the only failure among the 30,000 from 9000001 at `a7a45a69`: `repaired_history`, with heights 44 and 45 at one of seven validators.

**How it showed.** Bytes were flipped in that validator's directory just after it had certified height 45, its disk became full, and it restarted. It then reported heights 1 to 45
as stored, and never requested 44 or 45. Two minutes later `LogReader` still listed 1 to 43 and 46 onwards. Its archive had both blocks, so it served them, and no other invariant failed.

**Cause.** Nothing was lost: both blocks were intact in segment 42, behind a flipped byte in another record, and the running store was right. The offline reader was wrong, through three conditions:

1. The disk was full at the restart, so the segment's rebuilt index stayed in memory, and the offline reader had to scan the file.
2. A sync writes the sync point only into the segment in which it ends. That of segment 42 therefore lay below the flipped byte.
3. `OfflineDirectory` scanned every segment as if it might be the open one, where invalid bytes above the sync point are a torn tail. It stopped there.

**Fix.** A segment that has a successor in the log is scanned as sealed, as the running store does.

**Test.** `SyncPointTest.offlineReaderFindsTheBlocksThatFollowDamageInASealedSegmentWithoutAnIndex` failed without the fix. The seed passes on release 0.4.0 with only this change.

**Cost.** None.
