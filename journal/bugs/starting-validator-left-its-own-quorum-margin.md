# A starting validator stopped counting itself in its quorum margin

**Found by** `MonitoringTest` on an overloaded machine, whose first scrape came late.

**Cause.** After 10 s without a block, the margin omits the members that have no next unit. A validator that waits for its peers at its start has none, so one of four reported -2 at first, and then -3.

**Fix.** It counts itself while it starts.

**Test.** `HealthReportTest.quorumMarginOfAValidatorThatStartsAloneCountsItself`.
