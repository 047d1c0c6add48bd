# An export of a running observer's directory omitted entries that it had served

**Found by** an independent test, once: a receipt's position lay beyond the end of an export that ran 11 s later beside a ready observer, and exited with 0. The files were not kept.
A second independent test then produced the same symptom at will.

**Cause.** No position was lost. `LogWriter` keeps less than 128 KiB in memory until more records or a sync follow. A validator syncs for each own unit, but an observer only at each
snapshot: every 25 s on an idle cluster, and never during a pause. A paused validator kept its last blocks in memory in the same way.

**Fix.** The store's maintenance, every 100 ms, hands the queued records to the write thread.

**Test.** `LogStoreTest.offlineReaderSeesABlockForWhichNoSyncWasRequested` failed without the fix.

**Cost.** At most ten further writes per second, and no fsync.
