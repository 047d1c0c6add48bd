# The slowest needed host did as much work as the others

**Found by** an independent test on 64 hosts. With 21 validators killed, one host that had lost 2.5 of its 4 cores raised the worst window from 2.0 to 7.9 s.

**Cause.** With exactly q honest validators, every round and checkpoint waits for the slowest one. It checked half of all signatures and served its share of the gateways, although its peers had idle cores.
Under a flood that no liar attested, one needed host paused its units for 51% of the time, because of its own backlog of checks.

**Fix.** [Load shedding](../load-shedding.md): the f / 3 slowest validators check no assigned unit, and if they stay late, ask their gateways to leave.

**Tests.** `LoadSheddingClusterTest`, `LoadSheddingTest`, `VerifierAssignmentTest.replacesAValidatorThatShedsLoadAtOnceAndForOneSecond` and
`CreditAllocatorTest.redirectedStreamLosesItsStandingCreditButStillGetsGrants`.
