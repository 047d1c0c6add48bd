# The conversion of a large journal of release 0.3.0 exhausted the heap

**Found by** an independent test, on real processes.

**How it showed.** With 6.5 million outcomes and a heap of 256 MiB, every start ended with an `OutOfMemoryError`.

**Cause.** The index of the old outcomes took at least 36 bytes of heap per row while it was built.

**Fix.** `OldOutcomeIndex` is a hash table in a mapped temporary file. Arrays of the exact size would only have moved the limit, and an index in the database would lengthen the conversion's transaction.

**Test.** `OldOutcomeIndexTest`, in a JVM with 16 MiB. **Cost.** 32 bytes per old outcome in the temporary directory. The file is truncated when the journal is released, because a mapping lasts until a garbage collection.
Each takeover still scans the old outcomes, for one key retention.
