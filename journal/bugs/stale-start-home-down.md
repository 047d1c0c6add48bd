# A stale start confirmed unpaid payments while the home validator was down

**Found by.** An independent tester (a model) of the client library.

**Symptom.** 20 payments equal to earlier ones were `FINAL` with the earlier receipts, and the order had no new entry.

**Cause.** Any failed lookup, not only `NOT_FOUND`, counted as "this number is unused", and so did a validator that gave no
status.

**Fix.** The [history check](k4-stale-start.md) replaces that lookup.

**Test.** `GatewayHistoryTest.reportsEarlierEqualPaymentsAsConflictsWithFFaultyValidators` with `DOWN` and `STALE`, which failed
without the fix.

**Cost.** See the history check.
