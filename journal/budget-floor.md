# A floor under the unit budget

## Problem

One run of `scenarios/scaled/mixed-lies-global.json` refused 37,688 of 100,000 instructions. The lies had made rounds longer than
400 ms, [overload control](overload-control.md) took that for an overload, and honest units shrank from 64,000 bytes to between
2,000 and 6,000. That did not shorten the rounds. The refusals under mixed lies on `global` hosts and on 150 hosts may have the same
cause; their budgets were not examined.

## Decision

A unit may always carry 0.75 s of the cluster's earlier rate, divided by n. The rate is averaged over 10 s while the budget is not
reduced. While it is reduced and envelopes wait, the floor decays with a time constant of 25 s. At the standard load the floor is a
full unit.

| Rejected without building | Reason |
|---|---|
| A floor of one target round, 290 ms, without decay | It is harmless under overload, but two thirds of the validators carry only 55% of the rate in rounds of 350 ms. |
| Shrink units only when the offered rate has risen | Failover races triple it. |
| Shrink units only while the CPUs are busy | A flood makes them busy, and only honest validators would shrink. |

## Result and cost

In the model of `OverloadControlTest`:

| | Without the floor | Decay of 25 s (kept) | 15 s |
|---|---|---|---|
| Rounds of 450 ms and then 340 ms, at a tenth of the capacity: refused | 61% | None | None |
| From 85% to 300% of a capacity of 20,000/s: p99 of the first 30 s | 6.7 s | 9.3 s | 8.4 s |
| The next 30 s | 2.5 s | 3.4 s | 3.4 s |

The last row was expected to stay under 3 s. The round controller sees no effect while the floor holds, gives up, and leaves only
the latency rule, so that test has a limit of 3.5 s and none for the onset. By calculation this concerns only a cluster that needs
over 400 ms for a full round, which is half the target capacity or less.

In alternating runs of `overload-slow-validators.json`, p99 was 3,561, 3,325 and 3,473 ms on `500b01e`, and 3,959, 3,457 and 3,703 ms
on `913852a`, which also has client changes. Throughput did not clearly change, and `913852a` refused nothing of the light members.

[performance-0.1.0.md](performance-0.1.0.md#scaled-scenarios) has the alternating runs of `slow-rounds-global.json`. Its first version
delayed each fsync by 130 ms. That refused 43,235 instructions without the floor and 8,436 with it on a busy machine, but showed no
clear difference on a quiet one: 2,761, 233 and 1 against 336, 390 and 0. The delay was then raised to 220 ms, so the scenario is
chosen to show this defect.
