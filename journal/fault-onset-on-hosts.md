# Lies on 64 hosts: pauses, priorities and pacing

## Problem

The simulator gave the mixed lies an onset p99 of 1.2 s, but hosts gave a worst window of 3.2 to 4.1 s. With exactly 43 honest
validators, every round waits for the slowest. The simulator has no collector, compiler or shortage of CPU. Each figure below is one
run's worst 10 s window on `atlantic` under the standard load, and runs of one build differed by up to 0.9 s.

## Mixed lies

| Change, cumulative | Window (s) |
|---|---|
| New client, first relays | 7.4 |
| Silent relays and forgers handled; the queue no longer shrinks with the budget | 3.2; 4.1 |
| Variant: the JIT compiler at the normal priority | 3.2 |
| Heap pages touched before the collector needs them | 2.7 |
| Client, background and verification threads at nice 10 | 2.2; 2.4 |
| Variant: 192 KiB units and a tenuring threshold of 1 | 2.2 |
| Verification at the normal priority again, and pacing (kept) | 2.3 |

The first guess was that the signatures and pairings of forks cost the time. Their threads used under 0.5 cores. Instead, each sampled
host had one long collection pause, at a different moment. A trace of the 2.7 s run showed what remains: each fork stopped the rounds for
0.3 to 0.6 s, and the following blocks took up to 0.7 s from decision to checkpoint.

## Single lies

The mix hid two defects, because it has only two flooders and three withholders. These runs had 21 of each in turn.

| Build | `flood` | `withhold` | `fork` |
|---|---|---|---|
| `992e56f` | 5.1 | 6.9 | 19.4 |
| Verification at the normal priority; one request for a whole backlog (`720112f`) | 1.8 | 7.0 | 28.7 |
| That, and at most three unexecuted batches instead of eight (not kept) | 1.7 | | |
| The priority and pacing, without `720112f` (kept) | 2.5 | 1.0 | 2.8 |

**Flood.** The probable cause is that rounds outran the low-priority checks, and every further round admitted more of the flood.

**Withholding.** One honest validator fell behind and then advanced 3 to 5 rounds per second, with 300 requests per second and idle
processors. The others ran 100 rounds ahead with the liars, while every checkpoint needed its share. The fork then made it necessary for
the rounds too, so the cluster stopped until it arrived.

`720112f` asked for the newest pending unit's ancestors first. Its scripted test reproduced a lag that grew without bound, and the change
closed that lag within 2 s. On hosts it gained nothing, and it slowed the catch-up over a limited link, so it was reverted. That test has
empty units. By reading, a real backlog is read from the log at four times the cost, the search for it is charged by time, and a reply
that the budget empties marks an honest peer as failed for 30 s.

Pacing avoids the long lag instead: above six uncertified heights, each adds 50 ms to the round interval. The run used a limit of 400 ms;
the limit is 300 ms so that 100 rounds without a checkpoint still take under 30 s.

## Scheduling and the round interval

Per-thread run and wait times showed the optimizing compiler taking 0.7 cores at nice 19, while the consensus thread waited as long as it ran.
The guess that this made the onset slow was wrong: `SCHED_IDLE` for that compiler, with 0.5 ms slices for the consensus, peer and critical threads,
gave a window of 2.13 s against 2.07. The gains came from [the protocol](fork-onset.md) and [flood pacing](flood-pacing.md), after which three runs gave 1.5 to 1.7 s.
The slices lowered the fault-free median by about 7 ms in one pair of runs, and were not kept.

## 150 hosts

| Mixed lies, cumulative | Window (s) | Refused | Fault-free p50 (ms) |
|---|---|---|---|
| `992e56f` | 10.5 | 64,442 | 447 |
| Cheaper alerts and share searches, on other hosts | 12.5 | 111,091 | 473 |
| The variant quota, flood pacing, cached slot rows, quicker resends | 4.6 | 7,074 | 472 |
| Incremental parent lookup, no fetch of queued units (`043a182`) | 4.0 | 0 | 454 |
| Variant: rounds of 112 ms in place of 75 (not kept) | 4.9 | 0 | 569 |

The onset still gives under a third of the receipts for 3 s. Half of the instructions slower than 3 s belong to the member with the busiest gateway, whose
validator forks.

Three hosts fell behind in the warm-up of `043a182` and were over 300 blocks behind at its end; two of them lost 1.2 to 1.5 cores to other guests. Their consensus threads ran or
waited for a processor 70 to 95% of the time. One installed no snapshot until the load had ended. In three runs that grew to 150 and then killed 49, one such host was the 101st
validator, and ordering paused for 7 to 9 s. In one of them the host was still reading statuses 4 s after the cluster had stopped, so its queued input is the first
suspect. Rounds of 112 ms did not help here either.

## Power loss

| Run | p99 from 5 s after the quorum (s) | Refused from then on |
|---|---|---|
| With the [start-up changes](startup.md), over 8 s | 3.2 | 281 |
| `043a182`; 60 of 64 hosts were still creating their AOT cache | 7.4 | 25,903 |
| `043a182`; at least five load hosts were also running simulations | 2.9 | 1,270 |

The last two disturbances were mistakes of the measurement, so the fix of the 281 refusals is unconfirmed.

## Still open

- The slow backlog, which also delayed restarts, has [its own entry](backlog-fetch.md).
- On one machine, 64 validators at 4,000/s had a p99 of 4,175 ms at `6cab99e`, against 1,277 ms for release 0.1.0 with the same
  independent load, one run each. One cause was [found later](one-machine-runs.md#independent-gateways).
