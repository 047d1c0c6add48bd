# One unit budget, from local work

## Problem

Release 0.1.0 sized units with three interacting rules: one on the round duration, one on latency, and a
[floor](budget-floor.md) against the first two. Each was a repair of the one before ([overload control](overload-control.md)).
Round duration and latency cannot tell load from distance. With one validator 1.5 s away in every quorum, units shrank to 1/256
and 100 instructions per second were refused. After a load of 85%, an overload settled at 3.4 s and peaked at 9.3 s.

## Decision

A validator times its signature tasks and divides by the signatures of all admitted units. That gives the cluster rate that its
workers could check. A unit may carry 260 ms of that rate, divided by n. The budget does not enter the measurement, so nothing can
oscillate, and it is known before an overload begins. It limits only signatures; the genesis limits bound the bytes.

| Rejected without building | Reason |
|---|---|
| Feedback on the process's CPU time per round | It includes fixed costs, so a lone busy validator would be throttled in an idle cluster. A slow host would drive its own budget to zero without relief. It does not see other processes on the machine. |
| Adding the idle part of a round to the budget | Work in any unmeasured stage looks idle and grows with the budget, so the budget diverges. |
| Giving the unused shares of other creators to the busy ones | The loop gain is the number of busy creators. |

## Queue depth

| Version | Refused after a stall of 1 s at half the capacity (5,000, 20,000 and 64,000/s) |
|---|---|
| 6 units, falling to 3 with the budget | 444, 1,869, 3,923 |
| 8 units, falling to 3 while the member's backlog lasts (kept) | 0, 0, 0 |

The first version assumed that a small budget means overload. It no longer does: a slow cluster has a small budget at any load.
The queue's shared limit of 72 units is gone, because two members could fill it. The memory bound now stops units from taking
envelopes, so it reaches members only through their fair shares.

## Results

`ClusterModel`, offered three times the capacity; p99 of all members in seconds. Steady throughput is 100% in every case.

| Capacity | 0.1.0: first 30 s | Steady | Now: first 30 s | Steady |
|---|---|---|---|---|
| 5,000/s | 7.6 | 2.6 | 3.6 | 2.2 |
| 20,000/s | 6.5 | 2.5 | 3.1 | 2.1 |
| 64,000/s | 3.9 | 2.6 | 3.0 | 2.1 |
| 20,000/s, after 85% | 9.3 | 3.4 | 3.4 | 2.4 |

The model reports its work exactly, which flatters the new rule. With rounds of 1.5 s it refuses nothing of 100/s.
