# K17: a bad sector or a disk without free bytes prevented every start

**Found by:** a review of the known limits.

**How it showed:** By reading, and then in tests: a read error anywhere in the newest segment failed each start, as did a disk
that another program had filled completely.

**Cause:** A start scans the whole segment, and took every read error for an outage. It also has to write a new segment.

**Fix:** For scans, `BadSectorDisk` reads a 4 KiB page as invalid bytes if it fails 16 times while another page of the file,
evicted from the cache, succeeds each time. The usual rules for damage then apply. Other errors still stop the start without a
change. `StartReserve` keeps a file of 1 MiB, which a start deletes on a full disk.

**Test:** `RepairTest.startsDespiteABadSectorInTheNewestSegment`, which failed without the fix, and
`StoreCrashTest.startsAndRemovesOldBlocksWithoutAnyFreeByte`, which also shows the failure without the reserve.

**Cost:** 1 MiB per data directory. A drive that spends seconds on each failed read delays the start by minutes. A file with no
readable page cannot be told from an outage, so in the replay window it still stops the start.
