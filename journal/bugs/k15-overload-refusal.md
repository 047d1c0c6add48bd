# Overload is refused late, and also within a member's share (K15, partly open)

**[Credit](../credit.md#the-asynchronous-client) has replaced the in-flight limit, the adaptive windows and the backlog reports of this entry.**

**Found by** the models that measured [16 validators on one machine](../one-machine-runs.md#independent-gateways) and [a sudden overload](../overload-onset.md).

**Symptom.** At 40,000/s, a saturated machine finalized 18,700/s with a median latency of 25 s, and 120,106 accepted instructions had no outcome after
the drain. In simulated time:

| Case | Result | Limit |
|---|---|---|
| A gateway at its usual rate; the cluster falls to 47% of it, in blocks 2 s apart. From a backlog above 3 s of receipts to the first refusal | **14 s** | 4 s and one block |
| Gateway model, the load jumps to three times the capacity: p99 of the accepted instructions in the worst window | **10,910 ms** | 3,000 ms |
| The same: refusals of members within their share | **326** | 0 |

The worst member within its share had a p99 of 3,440 ms. With receipts every 100 ms, the first case meets its limit.

**Cause.** Without a surge of its own or full blocks, `InFlightLimit` counted a gap between receipts as 0.5 s, as if it were a failover.
Every slow block also renewed the allowance for disruptions. In a sudden overload, what gateways accept before their first refusal must drain.
The refusals within the share have [their own entry](refusal-within-share.md).

**Fix** of the first row. A gap counts for as long as the previous one, so repeated gaps count fully, up to 2 s each, and a single one does not. The allowance for
disruptions ends after 4 s of such time with a backlog above 3 s of receipts.

**Test.** `SlowClusterRefusalTest.refusesInTimeWhenReceiptsArriveEveryTwoSeconds` failed without the fix. The fix has not run on real processes.

**Cost.** A gateway in several consecutive pauses refuses sooner. The fix also caused [refusals after one pause](refusal-after-pause.md).

## Still open

The second row still misses its limit, so `LatencyPromiseTest.meetsTheLatencyPromiseForInstructionsAcceptedUnderOverload` is expected to fail.
Gateways accept all 66,000 instructions of the model's first second, at a capacity of 29,000/s, and the first confirmed refusals arrive after about 1.7 s.
Until then a member above its share cannot be told from one that sends a file to a lying validator, which must not be refused.

| Attempt, one to four seeds each | Worst window's p99 (s) | From 10 s on (s) | |
|---|---|---|---|
| None (eight seeds) | 9.6 to 15.3 | 3.8 to 3.9 | |
| An overloaded gateway keeps 1.5 s of receipts for 4 s after a confirmed refusal, not for 0.5 s | 7.0 to 8.0 | 3.3 | Kept |
| The same after any refusal | 6.8 to 9.2 | 2.8 | One liar could then shrink a gateway's rate without a bound, at a latency above 1.5 s |
| That, and overloaded at once with an excessive backlog, full blocks and three refusing links | 5.8 to 6.1 | 2.8 | |
| With two refusing links, and 1.2 s of receipts | 5.4 to 5.6 | 2.6 | Liars could refuse members within their share |
| With one, and no instruction while the oldest is 1.5 s old | 4.1 | 2.9 | Likewise |

So even trusting the first refusal of a single validator misses 3 s. With the kept rule, a Zipf load of three times the capacity has 13 to 14 s and 3.9 to 4.1 s, and a uniform
one 7.6 to 8.3 s and 3.9 s.

A smaller collapse, in [the one-hour run](k38-long-runs.md), was in the product's client path, not in the load generator or in ordering:

| Part | Evidence |
|---|---|
| Load generator | It was at most 398 ms behind its schedule. |
| Ordering | The summary's `longest_gap_ms` was 817. |
| Client path | Accepted instructions waited up to 507 s. Of about 36,000 warnings of waiting gateways, 11,270 name a handshake timeout and 2,088 `OVERLOADED`. |

By reading: a late gateway closes a link whose status call is 1 s overdue, every 2 s, if it has a link to every validator, and otherwise replaces one.
A slow validator thus gets new handshakes in place of working connections, and they time out in its queue. The run at 40,000/s was not repeated.

**Failed attempt.** Three changes together: doubling the interval between replacements from the fifth, ending periods without receipts during a surge,
and counting gaps fully above the usual rate. The model then refused 402 instructions within the share, where `GatewayRoutingTest` allows 340. They were not
measured separately. [A later fix](handshake-collapse.md) limits those handshakes.
