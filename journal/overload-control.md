# Overload control

## Problem

Offered three times its capacity, the cluster must still finalize 90% of it, keep p99 under about 3 s and leave members
within their fair share alone. At the standard load it must refuse nothing, although normal finality ranges from 0.3 to
1.5 s. Capacity is unknown in advance: it differs about fortyfold between one shared machine and 64 large hosts. The
bottleneck is shared, but each validator decides alone.

## Design

- **Validators refuse by waiting time.** An envelope is refused if it would wait over 1.5 s for a unit, or if its event
  loop has spent 200 ms of one iteration on signatures. Neither depends on finality latency.
- **A member's weight follows its use of the whole cluster**, which every validator reads from the certified blocks.
- **Unit size** is a fixed function of the round duration once rounds diverge, and of latency above 2.2 s.
- **A gateway limits itself when validators refuse it**, to 1.25 times what they accept. It needs no knowledge of other
  gateways.

This is the third design. The sections after [its weaknesses](#known-weaknesses) describe the earlier two.

## What failed on 64 hosts

The second design finalized 168,000 of 460,000/s, but light members lost up to 77% and p99 was 44 s. The guess was that
the client threads were saturated. It was wrong: they used 0.3 cores per validator.

| Finding | Evidence | Change |
|---|---|---|
| Slow validators dropped out | Rounds of 14 MB took 236 ms. Ten validators fell into catch-up, with heaps near 3 GB. | The default unit is half as large. A lagging validator answers `UNAVAILABLE`. |
| Their light members had no priority elsewhere | The three worst light members were those of validators 14, 31 and 26, all in catch-up. At a heavy member's validator their weight was 1 against 256. | Weights from cluster-wide use |
| Gateways signed a backlog before they saw a refusal | One load host held 1.2 million instructions and refused almost none for 10 s. | Limits for a late event loop, an old backlog and a new link |
| They resent it whole | The median validator refused 14,200/s and accepted 3,200/s. A window became unlimited after 2 s. | The window doubles every 250 ms instead. |

With those changes, 22 hosts finalized 169,000 of 540,000/s with heaps under 300 MB. Light members had 0.3% refused and a
p99 of 1.5 to 2.4 s, except one with 9.2 s. The heavy members' p99 was still 24 to 32 s. Heavy validators held up to 1,500
connections, so the probable cause is gateways that failed over in the cold start and met an own member with 32 times
their weight. That factor now falls to 2 for a heavy own member, and a member's queue is shared among its gateways.

The next run on 64 hosts still missed the target: 137,000 of 510,000/s were finalized, and light members had 1% refused.
Of the 32, 21 had no refusal and a p99 under 3 s. Most refusals were at one site, where six of ten validators were in catch-up at some
time; its light members had a p99 of 7 to 13 s. Two of them had a validator that stayed active, and that is unexplained.
With gateways that spread away from a crowded validator, a further run finalized 176,000/s. Light members still had 0.9% refused, but
31 of them had a p99 under 3 s, and only one validator was in catch-up. The runs differ in more than that change.
[docs/performance.md](../docs/performance.md) has the current figures for many hosts.

## The round duration as a second signal

Under overload a round lasts as long as its units take to process, and the signal arrives after one round instead of six.
Slow decisions leave it unchanged. `OverloadControlTest` has its original limits again (8 s at the onset, 3 s after it), and
its model no longer retries, so every refusal counts.

| Version | Onset p99 at 5,000, 20,000 and 64,000/s, s | Steady p99, s |
|---|---|---|
| Second design | 11.0, 8.7, 6.1 | 4.3, 3.5, 3.4 |
| Third design without the round controller | 21.2, 11.8, 6.9 | 23.5, 3.6, 3.4 |
| Third design (kept) | 7.6, 6.5, 3.9 | 2.6, 2.5, 2.6 |

- Without retries, a 1 s stall at 140 ms rounds caused 3,598 refusals. The unit that took the backlog counted as lasting
  demand; a mean over eight units left 1,084. A queue of 1.5 s that shrinks with the square of the budget left none. With
  the cube, 2,051 remained.
- The first version acted whenever rounds exceeded its target. By its formula, faults that hold rounds at 380 ms would have
  cut units to 1/256 for no gain. It now waits for two rounds over 400 ms, and gives up if minimal units do not help.
- A target of 10 MB per round was built for fast clusters, and removed when the default unit was halved.
- CPU utilization was not tried: the median host was 77% busy at 128,000/s and 82% under overload.

## Saturated client threads

With few CPUs the client threads are the bottleneck after all, and the second design refused nothing at the validators.
Two causes were found. The backlog waited in socket buffers, which the signature budget addresses. And Netty 4.2's epoll
listener accepts one connection per iteration of its event loop, so gateways that failed over timed out in the listen
backlog and never got back: 85 of 440 were connected.

Four validators on three CPUs, `atlantic` links, on a machine with a load average of 55 to 80. Two members offer 250/s each.
The total steps from 5,000 to 30,000/s, and seconds 15 to 40 after the step are measured. The versions ran alternately. The
new one includes the client's failover changes of the same period. Throughput follows the machine's other load.

| Version | Receipts/s | p99, s | Light members refused, of 12,500 | Their p99, s |
|---|---|---|---|---|
| Second design | 11,920; 14,386; 12,843 | 31; 29; 30 | 11,510; 9,443; 10,104 | 29; 29; 31 |
| Third design | 16,310; 12,499; 20,472 | 11; 14; 5.2 | 0; 0; 0 | 1.6; 2.2; 1.1 |

A harsher series confined warm validators to two CPUs under load, and then offered 24,000/s, about four times their capacity.
Each row is one run, and the noise is large.

| Version | Receipts/s | Unfinished | Light members refused | Their p99, s |
|---|---|---|---|---|
| Signature budget, one accept per iteration | 4,112 | 18,872 | 10,617 | Unfinished |
| 128 accepts per iteration | 6,083 | 2,236 | 0 | 3.3 |
| That, and a window that at most halves per refusal (rejected) | 4,766 | 16,808 | 2,296 | 12 |
| That, and a budget only after a busy iteration (rejected) | 5,673 | 72,520 | 5,399 | Unfinished |
| 128 accepts, gateway shares and the backlog limit (kept) | 5,159 | 0 | 1,308 | 7.7 |

The halving window was meant to make gateways' shares converge, but it tripled the refusals. The conditional budget was meant
to spare a cold start; probably iterations full of refusals counted as idle and turned it off.

## Known weaknesses

- What a sudden overload admits is signed and must drain. That took about 30 s in the runs above, and members within their
  share can be refused meanwhile.
- A client thread with about an eighth of a core cannot even refuse fast enough. Gateways then fail over, and their
  handshakes add to the overload.
- The signature budget can refuse in a cold start, while a check takes many times longer.
- In a cluster that is short of CPU, light members share the slower rounds.
- Once active, the round controller cannot tell overload from faults that hold rounds at 290 to 380 ms. It then keeps units
  small, as the latency rule does above 2.2 s. A [floor](budget-floor.md) now limits that.
- A gateway with fewer than 64 open envelopes limits itself when its home validator refuses, instead of moving.
- A validator that returns from catch-up reports a very long latency, so its units start small and need seconds to grow.
- The quorum sets the pace, so a validator that is much slower than the median still falls behind.
- A validator that includes a trickle of a small gateway's envelopes and refuses the rest looks like an overloaded one.

## Why the first design was replaced

It held latency at 1.5 s, and the client limited itself once an instruction was 1.5 to 3 s old. Both took latency for
overload. On 64 hosts at 40,000/s it refused 3 instructions without any fault and 36,548 when 21 validators were killed.
The same kill with the new design refused none, but the load generator's own stalls were removed in between, so the gain
is not due to this change alone.

## Results of the second design

Each figure is one run. In the model below, at capacities of 5,000, 20,000 and 64,000/s:

| Version | p99 in the first 30 s, s | Steady p99, s |
|---|---|---|
| First design | 7.1, 6.9, 3.3 | 1.6, 1.7, 1.6 |
| Queue of 3 units; units halve per 500 ms above 1.9 s | 14.0, 7.8, 4.0 | 5.8, 4.4, 3.1 |
| Queue of 1 s; units halve per 200 ms above 2.2 s (kept) | 11.0, 7.2, 5.9 | 4.1, 3.4, 3.3 |

Steady throughput is 100% in all rows, and light members see no refusal. So a cluster that is short of CPU pays about 2 s
for not refusing under faults. The model test's limits rose accordingly, from 8 to 12 s and from 3 to 4.5 s. It now also
retries refusals for 1.2 s, like the client, and counts only what the application would see.
That was a weaker test; see [the independent check](#independent-check-of-the-model-test).

Seven real validators with units of 8 KiB, `atlantic` links, about 1,000 gateways and 7,500/s offered, on a machine with a
load average of 65 to 90. The rows differ in two changes, measured together, and the uniform rows also in the light
members' rates (72 and 253/s, then 113 and 212/s).

| Load | Version | Receipts/s | p99, s | Light members: refused; p99, s |
|---|---|---|---|---|
| Uniform | Unbounded first 1.2 s, fixed retry delay | 1,736 | 5.6 | 0, 398; 0.8, 2.3 |
| Uniform | Bounded, doubling retry delay (kept) | 2,271 | 3.3 | 0, 0; 0.4, 0.3 |
| Zipf 1.0 | Unbounded first 1.2 s, fixed retry delay | 2,400 | 23.2 | 397, 0; 3.1, 0.8 |
| Zipf 1.0 | Bounded, doubling retry delay (kept) | 2,847 | 4.6 | 0, 0; 0.4, 0.3 |

In the kept uniform run, validators refused 0.5 envelopes per accepted one and no gateway avoided a validator. The six
saturated validators accepted within 5% of one another; the seventh carried only its own light member.

**A CPU-bound cluster misses the target.** Four real validators were confined to two logical CPUs during the warm-up, with
1,220 gateways offering 24,000/s on a busy machine. Nothing was unfinished in either run.

| Version | Receipts/s | p50, s | p99, s | Light members refused |
|---|---|---|---|---|
| Each receipt stream replays the archive alone | 8,839 | 12.8 | 34 | 51%, 37% |
| Streams that are behind share each block (kept) | 9,503 | 1.1 | 29 | 38%, 60% |

In the first run, receipts fell far behind the order: 58,000 arrived in one second of the drain. In the second, no validator
refused anything and gateways admitted everything for about 10 s. The probable cause is that the client API's threads were
the bottleneck, so the backlog waited in socket buffers, where the queue does not see it. The runs were confined at
different stages of the JVMs' warm-up, so the gain in p50 is uncertain.

## Independent check of the model test

This check concerned the second design.

**`OverloadControlTest` was weaker than before, and the system failed the original test.** The original limits were not
wrong: 3 s is the target. They were raised to fit the new design.

| Assertion | Original | Loosened | Measured at capacities of 5,000, 20,000 and 64,000/s |
|---|---|---|---|
| Onset p99 | 8 s | 12 s (+50%) | 11.0, 8.7, 6.1 s: two of three miss the original limit |
| Steady p99 | 3 s | 4.5 s (+50%) | 4.3, 3.5, 3.4 s: all three miss it |
| No refusal | By any validator | After 1.2 s of retries | With `GRACE_MILLIS` = 0, five of the eight original cases have refusals |

These figures replace those of the kept row above, which the final code does not reproduce. The five cases are the
failover at 215 ms rounds (1,537 refusals), both stalls (235 and 2,198), and the stall after an overload at 20,000 and
64,000/s (18 and 692). They are lower bounds, since the model still retains a backlog of 0.25 s. Retrying is what the client
does, but the model's p99 starts at acceptance, so the time spent retrying is in no assertion. The stall at 215 ms rounds
had been dropped earlier (see the first design). One case is new and stricter: no refusal when decisions take 2.2 s.

Four other settings of `UnitBudget` were tried in the model, with retries. The refusals are at the standard load and must be 0.

| Full latency, ms | Maximum wait, ms | Overdue: ms, divisor | Onset p99, s | Steady p99, s | Refused: failover; stall; 2.2 s decisions |
|---|---|---|---|---|---|
| 2,200 (kept) | 1,000 | 1,500, 8 | 11.0, 8.7, 6.1 | 4.3, 3.5, 3.4 | 0; 0; 0 |
| 1,800 | 1,000 | 1,500, 8 | 10.6, 7.0, 5.7 | 3.8, 3.0, 2.9 | 0; 71; 671 |
| 1,500 | 500 | 1,500, 8 | 10.3, 6.6, 4.3 | 3.2, 2.6, 2.2 | 0; 118; 49,523 |
| 1,500 | 250 | 1,000, 16 | 8.7, 6.4, 3.8 | 3.2, 2.6, 2.2 | 0; 4,388; 59,617 |
| 1,200 | 250 | 750, 32 | 10.5, 6.6, 3.6 | 2.7, 2.2, 1.9 | 2,423; 2,885; 150,888 |

None meets both original limits at 5,000/s, and each causes refusals at the standard load, so the constants are unchanged.
A fixed latency threshold cannot distinguish slow decisions from overload.

## First design

- **One cost.** Bytes, signatures and instructions are scaled by the per-unit limits, and an envelope costs the largest.
- **Admission.** A member may add an envelope if the limit would hold with all others capped at its own level. That one
  test is max-min fairness, and needs no rates or timers. It comes before the signature check.
- **Units.** Self-clocked fair queueing. A requeued envelope keeps its tag, so its order is restored for free.
- **The limit** follows the lowest latency of any own unit in 500 ms. The minimum ignores stalls and slow decisions.

Rejected without building:

| Option | Reason |
|---|---|
| A fixed limit | What the standard load needs at 1.5 s is 12 s of work for a 5,000/s cluster. |
| Limit = own throughput × target | It leaves a lightly loaded validator no slack, so it refuses whenever others raise the latency. |
| A target relative to the lowest latency seen | A fault that triples latency looks like overload. |

### Model results

`ClusterModel` in the tests has 16 real queues. A round takes the longer of 60 ms ± 30% and its envelopes' processing
time, and a unit is final after six rounds. Fourteen members offer three times capacity from a cold start. Two offer 1/80
and 1/40 of capacity, the second at a validator of its own. Each row adds one change to the row above. Cells are for
capacities of 5,000, 20,000 and 64,000/s; "steady" is seconds 30 to 60.

| Version | p99 in the first 30 s, s | Steady p99, s | Steady throughput, % | Steady refusals of light members |
|---|---|---|---|---|
| Additive increase, multiplicative decrease, target 1.8 s | 31.8, 10.5, 3.6 | 41.9, 1.8, 2.0 | still draining, 91, 95 | 2,730, 0, 0 |
| Progress timeout of 2.3 s | 7.1, 6.9, 3.3 | 2.0, 1.8, 1.8 | 92, 92, 96 | 1,229, 0, 9 |
| Floor at an equal share of cluster throughput | 7.1, 6.9, 3.3 | 2.0, 3.4, 1.8 | 92, 91, 95 | 0, 7,858, 0 |
| A unit takes at most 1/8 of the limit | 7.1, 6.9, 3.3 | 2.0, 2.0, 2.0 | 100, 100, 100 | 0, 0, 0 |
| Target 1.5 s | 7.1, 6.9, 3.3 | 1.6, 1.7, 1.6 | 100, 100, 100 | 0, 0, 0 |

Wrong guesses:

- Completions were expected to report an overload in time. They are the very thing that it delays: rounds grew from 68 ms
  to 1.4 s before the first one completed.
- Additive increase was expected to give light validators their slack back after a cut. Near the target it is too slow.
- A window was expected to be enough. Without pacing, rounds cycled through 4,000, 13,000, 27,000 and 20,000 envelopes and
  then six nearly empty ones, whose low latency also deceived the minimum.
- The first test expected no refusal after a 1 s stall plus the loss of five validators at 215 ms rounds. That takes
  latency beyond the progress timeout, and the first version refused 36,000 envelopes. The tests now cover the failover
  burst at 215 ms rounds, and the stall only up to 140 ms rounds.

### Real validators

Four validators were confined, after about 200,000 entries, to two logical CPUs of a 32-CPU machine that was busy with other
work, so the figures are noisy. `atlantic` links, 200 gateways, one signature per instruction; members 2 and 3 offered
about 130/s each.

With the 1.8 s target and 30,000/s offered, throughput settled near 8,000/s with nothing unfinished. Per-second p50 was
about 2.4 s and p99 3 to 13 s. The light members had 50% and 58% of their instructions refused. Almost all refusals came
from the client library's own limit, which allows 2.5 s of receipts, knows nothing of members, and stays in force once
reached. The validators' target therefore moved to 1.5 s.
That change has been measured only in the model.
