# Overload is refused late, and also within a member's share (K15, open)

**Found by** the models that measured [16 validators on one machine](one-machine-runs.md#independent-gateways) and [a sudden overload](overload-onset.md).

**Symptom.** At 40,000/s, a saturated machine finalized 18,700/s with a median latency of 25 s, and 120,106 accepted instructions had no outcome after
the drain. In simulated time:

| Case | Result | Limit |
|---|---|---|
| A gateway at its usual rate; the cluster falls to 47% of it, in blocks 2 s apart. From a backlog above 3 s of receipts to the first refusal | **14 s** | 4 s and one block |
| Gateway model, the load jumps to three times the capacity: p99 of the accepted instructions in the worst window | **10,910 ms** | 3,000 ms |
| The same: refusals of members within their share | **326** | 0 |

The worst member within its share had a p99 of 3,440 ms. With receipts every 100 ms, the first case meets its limit. In the model every accepted instruction gets its outcome, so the collapse itself is
not reproduced, and whether the product or the load generator caused it is still unknown.

**Cause.** Without a surge of its own or full blocks, `InFlightLimit` counts a gap between receipts as 0.5 s, because it cannot tell slow validators
from a failover. In a sudden overload, what gateways accept before their first refusal must drain. The refusals within the share were not traced.

**Not fixed.** Validators would have to report a shortage of CPU, so that gateways can tell it from a failover.

**Test.** `SlowClusterRefusalTest.refusesInTimeWhenReceiptsArriveEveryTwoSeconds`,
`LatencyPromiseTest.meetsTheLatencyPromiseForInstructionsAcceptedUnderOverload` and
`LatencyPromiseTest.refusesNoMemberWithinItsShareWhenTheLoadJumpsToThreeTimesTheCapacity` are expected to fail.
