# A lagging observer was briefly ready

**Found by:** an independent test.

**How it showed:** On a link with a quarter of the load's bandwidth, `/readyz` briefly answered 200 while the observer was 216 blocks behind.

**Cause:** Statuses that had waited behind blocks counted as current from their arrival.

**Fix:** An observer is `ACTIVE` only while its newest block is recent, by the `BlockAgeLimit` that its readers already apply. A 503 states the block's age. The alert `BlockTimeDiffers` had the related mistake of a fixed 3 s, which long idle rounds exceed; it now allows four rounds.

**Test:** `ObserverPhaseTest.delayedStatusesDoNotActivateAnObserverWithoutARecentBlockOrRoundTrip` was an expected failure. `alerts_test.yml` has the long idle rounds.

**Cost:** An observer whose clock is over 3 s ahead is not ready. Readers with that clock already reported it as behind.

**A regression of this fix,** found by an independent test: with idle rounds of 2.5 s, an observer was not ready for 4 s after each burst of payments. The limit learned the interval from block times, which trail by four rounds.
It now also allows the time since the fifth newest block arrived, up to the same 13 s. Readers had the same mistake. `BlockAgeLimitTest.allowsForLongRoundsBeforeBlockTimesShowThem` covers it.
