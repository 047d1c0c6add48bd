# A pause of the gateway's own process can give a false PRUNED (open)

**Found by** an independent tester (a model) that read [an attempted fix](bug-silent-validator-doubles-pruned-wait.md). It occurs with and without that change. It was reproduced only in simulation.

**Symptom.** A quorum has answered `PRUNED`, and the only validator that retains the receipt has not yet sent it. After a pause of 15 s, the gateway ends with `PRUNED`.

**Cause.** `RetentionSearch` and `ErrorTally` measure elapsed time, so the pause counts as that validator's silence. Lookups and readers use the same rule, and were not tested.

**Fix.** None was attempted. A timeout that is noticed late could repeat the request instead of counting, but gRPC's and Netty's own timeouts also expire in a pause.

**Test.** `GatewayHistoryTest.streamsItsStartFromTheOnlyArchiveAfterItsOwnProcessWasPaused`, expected to fail. `…AfterALostRequest` is its control.
