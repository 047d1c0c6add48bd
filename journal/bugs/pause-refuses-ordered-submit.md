# The backlog of a pause counted as an overload when the recovery ended

**Found by** an independent test of release 0.4.0, with four ordered gateways at half of the capacity.

**How it showed.** From 7 to 17 s after a pause of 6 s, `submit` threw `OVERLOADED`.

**Cause.** The backlog drained slowly, because probes had halved every window; an earlier change to the probes had already made the reproduction pass. `OverloadMonitor` also counted the recovery as growth,
and only raised its threshold meanwhile. When the recovery ended, the lower threshold was exceeded at once.

**Fix.** Time in which a backlog is expected counts only towards the higher threshold. Restarting the count was rejected, because a link that alternates between `SCARCE` and standing credit would restart it for ever.

**Cost.** An overload that only the backlog shows is noticed up to 3.5 s later, if it follows a disruption.

**Test.** `OverloadMonitorTest.backlogOfAPauseCausesNoRefusalWhenTheRecoveryEnds`.

**Still open.** After the fix, the reproduction refused 366 payments in one of its four pauses, 18 to 20 s after it. Two validators were idle 6 s after that pause, so two gateways had probably moved to one validator, whose capacity
hardly exceeded their load. That was not traced. `OverloadMonitorTest.backlogOfAPauseThatDoesNotShrinkCausesNoRefusal` is expected to fail, but shows only the refusal, and not the choice of the validator.
