# `/promotionz` answered 200 beside a running first site

**Found by:** an independent test.

**How it showed:** Ordering paused because two other members were down. After 2 s the standby reported its first site as lost, and `promote` needed no `--force`. The same answer appeared just after the observer's start, and with a revoked observer key.

**Cause:** Missing evidence of progress counted as evidence of a loss.

**Fix:** A validator that is at the height of f + 1 others counts as advancing, which also covers long idle rounds. So does one whose first connection attempt has not ended. The answer is 200 only if the first site does not advance and f + 1 others do. Requiring q others was rejected: a site that is lost during an outage can be promoted in advance.

**Test:** `PromotionCheckTest.refusesAPromotionWhileOrderingPausesBesideARunningFirstSite` was an expected failure.

**Cost:** A frozen first site counts as running during a pause, until its stream times out after 10 s.
