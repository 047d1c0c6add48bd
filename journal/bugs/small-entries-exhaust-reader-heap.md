# Small entries exhausted a reader's heap

**Found by:** an independent test.

**How it showed:** With a heap of 2.5 GiB, `reader serve` exited with an `OutOfMemoryError` while 16 consumers caught up on empty payloads.

**Cause:** The buffers counted encoded bytes, but a decoded entry also has about 190 bytes of objects. The number of streams did not depend on the heap.

**Fix:** An entry counts as at least 320 bytes, and a block as at least 2 KiB, in every queue of a Java reader. Adding the overhead to each entry was rejected, because it would shrink a distant catch-up's window for ordinary payments. The HTTP reader opens at most one stream per 250 MiB of heap.

**Test:** `EntryReaderTest.smallEntriesCountWithTheirObjectsAgainstTheBuffer` and `FeedPoolTest.smallHeapHasFewerStreams`.

**Cost:** With a heap below 4 GiB, fewer consumers at distant cursors are served at once. A distant catch-up of small entries has a smaller window; neither was timed.
