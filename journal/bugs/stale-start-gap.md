# A stale start confirmed unpaid payments above a gap

**Found by.** An independent tester (a model) of the client library.

**Symptom.** 4,487 of 5,000 payments were `FINAL` with an earlier payment's receipt.

**Cause.** Only the lowest new number was looked up. It was a gap, so all payloads were signed while the stream still replayed the
earlier receipts.

**Fix.** The [history check](k4-stale-start.md) compares ordinals, which have no gaps.

**Test.** `GatewayHistoryTest.reportsEarlierEqualPaymentsAboveAGapAsConflicts`, which failed without the fix.

**Cost.** See the history check.
