# Readers that caught up starved a current one

**Found by:** an independent test.

**How it showed:** Beside three consumers that caught up on a sealed inbox, a fourth got each new payment 6 to 11 s late, or only 503.

**Cause:** All readers of a JVM open payloads in the common pool, whose workers keep draining one submitter's queue.

**Fix:** Each pool task now runs the next task of the reader whose turn it is. A limit on each reader's outstanding tasks was rejected, because one reader should use every core.

**Test:** `RoundRobinExecutorTest` covers the order, but not its use by `OpeningQueue`.

**Cost:** One lock per 16 entries.
