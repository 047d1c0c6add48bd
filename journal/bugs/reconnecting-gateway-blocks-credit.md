# A gateway that reconnected shut out all other members

**Found by** an independent test. One gateway sent one large request per connection, five times a second. `submit` refused 96% of the other members' instructions.

**Cause.** In a shortage, the queue admitted up to eight units from anyone, which kept the shared window full. The overdraft belonged to the stream, and ended with it. The flood was
skipped by blocks, so it did not raise the mean rate, and its victims counted as heavy and lost their reserve at home.

**Fix.** `CreditAllocator.tryChargeEnvelope` charges each envelope to its member. In a shortage, a member for which the window has no room may add one intake limit beyond its grants.
It is then refused until the window has room for it or it gets a grant, which lighter members get first. The mean rate includes what own units held, as each member's rate already did.
A member's first own envelope is exempt, so that it can revoke the gateway.

| Rejected without building | Reason |
|---|---|
| Pass a closed stream's debt to the member's next one | 32 open connections per key can overdraw in turn without closing |
| Refuse what exceeds the stream's limit | Standing credit never expires, so it can be saved on thousands of streams. A client without credit would repay envelopes that were refused |
| Leave the excess out of the shared window | An overload's onset is all excess, so validators would keep granting behind a real backlog |

**A regression on the way.** The first version let the flood use up the debt that its member's other gateways need. Gateways with few queued envelopes now have twice the limit, as in the queue.

**Tests.** `MemberDebtTest`; each of its tests failed without its part of the fix. In the reproduction, nothing was refused, and the p99 was 972 ms.

**Cost.** A member that ignores credit in an overload now gets refusals: 5% of all copies in the model of [K66](k66-ignored-credit.md). Each of several flooding members can add one intake limit in its turn.

**Related suspicions,** from the same test:

| Suspicion | Result |
|---|---|
| A huge request for credit prolongs the shortage of all members | It does, but their requests are granted in the same call (`CreditAllocatorTest.memberThatRequestsEverythingDelaysNoGrantOfAnother`). Unchanged |
| Checks of forwarded envelopes lower `UnitBudget` | By the code, they counted as work but not as signatures. They are no longer timed (`ProxyQueueTest.signatureChecksDoNotCountAsWorkForUnits`) |
| With fewer than 3f reports, liars set the uplink estimate | With h honest and l false reports, the low rank is (h + l + 1) / 3, which is at least l once h is 2f. A connected validator has that many, except until their first replies. Unchanged |
| A unit of many empty instructions counts as small | Open. Validators of release 0.4.0 do not acknowledge such a unit, so treating it as heavy could stop a mixed cluster. It needs a protocol version. `AcknowledgedParentsTest.unitFullOfEmptyInstructionsIsLinkedOnlyAfterAQuorumHoldsIt` is an expected failure |
