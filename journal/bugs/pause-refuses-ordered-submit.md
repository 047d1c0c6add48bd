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

## Traced

Another run refused 675 payments, and the gateways' statistics showed two causes. The gateway model, given the same four gateways, units and four pauses, refused payments in 19 of 24 seeds.

1. **Ordered gateways kept moving.** One left its validator whenever it had waited a timeout for credit while another stated standing credit. With a backlog, that is always true, even of a validator that takes 330 a second. Each move
   cost a latency without sends, and ended at a validator that another gateway was about to choose. The backlog shrank by about 50 a second instead of 210, and after 12 s the validators stated an overload.
2. **That statement came back in the next pause.** An open request keeps a link's last statement valid, however old. Two validators that had stated an overload 15 s earlier and were now frozen thus made a majority, and a gateway refused for the whole pause.
   The TypeScript client had the same rule.

| Attempt, in the model | Seeds with refusals | Refused |
|---|---|---|
| None; of 12 seeds | 10 | 9,881 |
| Blame no link for a copy from before the stall; of 12 seeds | 7 | 5,316 |
| That, and staying at 1.5 times the arrivals; of 12 seeds | 5 | 3,702 |
| Ignore old claims of silent links; of 24 seeds, as are all further rows, which include it | 19 | 17,959 |
| A window of 10 units instead of 16 | 17 | 10,654 |
| Stay on a link that takes 1.1, 1.3 or 1.5 times the arrivals | 6, 4, 1 | 1,889, 2,028, 303 |
| 1.5 times, and the backlog within 3 s | 3 | 1,877 |
| **1.5 times, and the backlog within 6 s** | 1 | 303 |

Without the backlog's term, a liar could hold the file of an otherwise idle gateway with any small rate. Ignoring the claims of links that were already silent came too late in a scripted test, because the verdict precedes the first timeout.
So an old claim now prompts a status call, and starts an overload only after the answer.

**Cost.** One status call per link and 3 s, while instructions wait beside an old claim. A liar can hold an ordered gateway's backlog for longer: it need only shrink by a sixth each second.

**Tests.** `CreditModelTest.busyOrderedGatewaysDrainTheBacklogOfAPauseWithoutARefusal`, `AdmissionTest.refusesNothingInAPauseBecauseOfWhatFrozenValidatorsStatedEarlier`, and its twin in `gateway-credit.test.ts`. Each failed without its fix.

**Still open.** With less spare capacity, gateways that share a validator still need over 12 s. With rounds that are 15% longer, or round trips of 80 ms, all 12 seeds refused payments: 12,578 instead of 44,371, and 12,383 instead of 22,262.
A validator also renews its own member's standing credit beyond what its queue takes, and each refusal costs an ordered gateway its whole window. `CreditModelTest.busyOrderedGatewaysDrainTheBacklogOfAPauseInSlowRounds` is expected to fail.
It replaces the expected failure above, whose growing backlog was not the cause.
