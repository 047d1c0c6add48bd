# A pause of the gateway's own process gave a false PRUNED

**Replaced** by [one rule for all queries](../quorum-query.md).

**Found by** an independent tester (a model) that read [an attempted fix](silent-validator-doubles-pruned-wait.md). It occurs with and without that change. It was reproduced only in simulation.

**Symptom.** A quorum has answered `PRUNED`, and the only validator that retains the receipt has not yet sent it. After a pause of 15 s, the gateway ends with `PRUNED`.

**Cause.** `RetentionSearch` and `ErrorTally` measured elapsed time, so the pause counted as that validator's silence. Lookups and readers used the same rule.

**Fix.** Each of them runs at least once a second while it waits, so `PauseDetector` takes a gap of 3 s for a pause. The other validators' 10 s then begin again.
Timeouts of gRPC and Netty that expired in the pause are too early to count, so those requests are repeated.

**Tests.** The two `GatewayHistoryTest.…AfterItsOwnProcessWasPaused` cases, for the start and for a lookup, failed without the fix. `ErrorTallyTest.countsNoPauseOfItsOwnerAsSilence`
covers the rule for readers and `HedgedCaller`, but not their calls of it.

**Cost.** After a pause, a true `PRUNED` beside a silent validator takes its full time again.
