# Stopped validators kept their share of the signature budget

**Found by** an independent test on 64 hosts, with the prototype of separate payloads. When 21 validators fell silent, 26 of the other 43 reported `verification_cpu` as the limit of their credit.
Their checks used under 0.8 cores, and they waited for peers' units for 91% of the time.

**Cause.** The [unit budget](../unit-budget.md) divided a round's signatures by n, which gave about 215 per unit on those hosts. The 43 had 1.5 times the load and the resends. The queue may hold 2.5 units
before credit turns scarce, so a stall of under a second sufficed.

**Fix.** The budget is divided among the creators that have had a unit admitted in the last four own units, and at least q. That is 1.49 times as much with 21 of 64 stopped. Its gain was not measured by itself.

**Tests.** `SubmissionQueueTest.stoppedCreatorsLeaveTheirSignatureBudgetToTheOthers` and `LoadEstimatorTest.countsAtMostFCreatorsAsStopped`.
