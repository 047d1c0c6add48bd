# K19: a gap that no peer could fill gave `UNAVAILABLE` for ever

**Found by:** a review of the known limits; an independent tester (a model) then showed it on real processes.

**How it showed:** A pinned reader waited in the gap, no lookup answered `NOT_FOUND`, `audit compare` failed, and
`nauset_missing_block_height` was 0.

**Cause:** Only a gap at the start of the history counted as pruned, and the metric omitted unobtainable blocks.

**Fix:** The store reports the heights that it neither holds nor expects. A position, time or final sequence number in them gives
`PRUNED`, for a position with the end of the gap, and they no longer prevent `NOT_FOUND`. Unreadable blocks and an unavailable
archive still give `UNAVAILABLE`. The metric includes unobtainable blocks.

**Test:** `HistoryServiceTest.answersConclusivelyDespiteAGapThatNoPeerSupplies` and
`ArchiveTest.abandonsAGapThatNoPeerSuppliesUntilItIsFilled`. Both fail if no height counts as abandoned.
The reproduction passes, also for the metric.

**Cost:** A validator says `PRUNED` while the only holder is disconnected, as it already did for a gap at the start. The metric
stays above 0 after a wipe if the peers keep less history.
