# The metrics and the status stayed healthy while the consensus thread was blocked

**Found by.** An independent tester (a model) of the operator's tools, on real processes.

**How it showed.** After 45 s on a hung disk, the checkpoint age was 0.08 s and `status` said safe to wipe.

**Cause.** Everything but the health checks read the last published status without its age.

**Fix.** `StatusPublisher.getStatus` adds the status's age to that of the checkpoint. After 5 s it reports that signing has
stopped and that no maintenance is safe. The client API's refusals read the same status.

**Test.** `ReadinessTest.metricsAgeWhileTheConsensusThreadIsBlocked`, which failed without the fix.

**Cost.** One clock read per status.
