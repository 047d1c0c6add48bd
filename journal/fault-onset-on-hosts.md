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

## Still open

- The slow backlog, which also delayed restarts, has [its own entry](backlog-fetch.md).
- Pacing has one run. It may have cost the flood 0.7 s, and has not been measured at high load, on `global` or on 150 hosts.
- On one machine, 64 validators at 4,000/s had a p99 of 4,175 ms at `6cab99e`, against 1,277 ms for release 0.1.0 with the same
  independent load, one run each. One cause was [found later](one-machine-runs.md#independent-gateways).
