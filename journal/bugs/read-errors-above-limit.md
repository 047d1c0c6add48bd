# Unreadable blocks beyond the first 4,096 were never repaired

**Found by:** a review of the known limits; an independent tester (a model) then showed it on real processes.

**How it showed:** With 5,200 unreadable blocks, 200 receipts stayed `UNAVAILABLE`, and all metrics said that nothing was missing.

**Cause:** The set of unreadable heights was limited by its count, and further errors were dropped.

**Fix:** The limit counts ranges. Above it, the two closest ranges are merged. Heights that retention has removed leave the set.

**Test:** `RepairTest.fetchesEveryUnreadableBlockOfALongHistory`, which failed without the fix. The reproduction passes.

**Cost:** With over 4,096 separate ranges, some readable blocks count as missing until their retry or a peer supplies them.
