# A liar could hold a Java reader's catch-up at 1.25 times real time

**Found by:** reading, after the same bug in TypeScript, and then shown in virtual time.

**How it showed:** With 21 of 64 validators serving at 1.3 times the load, a backlog of 120 s was not read within 200 s.

**Cause:** A source was judged only against a fixed minimum speed.

**Fix:** While a reader has been behind for 5 s, is not paused by its application and receives under 500 Mbit/s, it races one random validator against its source for 1 s, every 5 to 10 s. The one that is ahead stays, and a new standby replaces the other. A first version drew challengers from the existing standbys, of which all but one can be liars; it took 35 to 102 s. A bounded number of trials, as in TypeScript, was rejected, because a liar can wait until they are over.

**Test:** `SourceSelectorTest.leavesLiarsThatServeACatchUpJustAboveTheMinimumSpeed`.

**Cost:** If the reader's own link is the limit, the races take about 6% of it during a catch-up (calculated).
