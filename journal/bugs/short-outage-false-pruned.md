# A short outage of the only archive gave a false PRUNED

**Replaced** by [one rule for all queries](../quorum-query.md).

**Found by.** An independent tester (a model) of the [parallel lookups](pruned-lookups-never-end.md).

**Symptom.** Three validators had pruned 1,000 repeated numbers, and the fourth had them behind a slow link. When it refused connections for 3 s, 32 of them failed with `PRUNED`.

**Cause.** The 10 s that the last validators get began at the quorum's answer, and passed while the number waited in the slow validator's queue. Its first failure then decided. `PrunedLookups` ignored the failures
of a validator that delivers, but only on its own connections.

**Fix.** On every connection, a lookup's failure counts only 10 s after the validator's last receipt, and after its first failure: that for the number, or that which began an outage without any answer.

**Test.** `GatewayHistoryTest.findsRepeatsInASlowArchiveThatRestarts`. The row `FAILING_ODD_LOOKUPS` of `reportsThousandsOfPrunedRepeats` shows that liars cannot use the rule to withhold `PRUNED`.

**Cost.** Beside a frozen validator, `PRUNED` comes about one timeout of 5 s later.
