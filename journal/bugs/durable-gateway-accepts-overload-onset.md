# The durable gateway accepted an overload's onset, and `submit` stayed late after it

**Found by** reading (K45), and then measured in the gateway model.

**How it showed.** At three times the capacity, the durable gateway's worst 10 s had a p99 of 6.2 s. That of `submit` was still 3.2 s after the first 10 s.

**Cause.** Both accepted everything until the overload was known, and afterwards limited only the total in flight, not the part that waits for credit.

**Fix and cost.** See [acceptance ahead of credit](../acceptance-ahead-of-credit.md). The onset of `submit` remains.

**Tests.** `WaitingRequestsTest`, `AdmissionTest.synchronousCallQueuesOnlyHalfASecondOfItsGrantsUnderOverload`, and the jumps in `CreditModelTest`.
