# Damage in the empty, prepared segment ended the cluster or stopped every start

**Found by:** an independent tester (a model) who reviewed the storage fixes.

**How it showed:** With zeros in that file of 78 bytes, two of four validators dropped their signing record for good. With a read
error there, or in another segment of one page, every start failed.

**Cause:** A file without a valid header and sync point counted as the durable end of the log. The test for a bad sector needed a
second page of the same file.

**Fix:** A file without records is part of the log only if its predecessor is sealed or damaged, and is otherwise deleted unread.
A segment of one page is compared with another segment.

**Test:** `SyncPointTest.ignoresTheBytesOfThePreparedSegment` and `RepairTest.startsDespiteABadSectorInASegmentOfOnePage`, which
failed without the fix. Both reproductions pass.

**Cost:** None.
