# A shortage of CPU time

This continues [credit.md](credit.md), and replaces items 1 and 2 of its [remaining misses](credit.md#what-remains-now).

## Problem

With credit, clusters that lacked CPU time still missed the promise by 7 to 27 s (M2, M3). A temporary trace counted, per second and process, the requests, credit replies,
receipts, refusals and link states, the delay of each event loop, and the CPU time of each thread pool. It also sampled the links of gateways with a late instruction. It showed six causes.

| Cause | Evidence |
|---|---|
| Initial credit was a window divided by the open streams, and at a start none is open | In `cold-overload`, each of 1,200 gateways was promised 160 KiB. They signed 37,000 instructions in 3 s, and 3,000/s became final |
| A late event loop withdrew standing credit, and grants need more packets | 4.5 messages per request of 5.5 instructions. The loops stayed 0.6 to 1 s late, while a sixth of the window was in use |
| The verification budget refused envelopes that the validator had permitted | 1,000 to 2,700 resends a second with few late links. They were the tail of 5 to 10 s, and a slow refusal marked the link as faulty |
| Rounds kept their interval of 50 ms | Consensus, peers and checkpoints used 0.7 of the 2 cores, and the client loops 0.45 |
| Gateways blamed validators for their own late event loops | In M2, the generator's loops were 2 to 7 s late. Up to 2,500 links a second became late, which caused 4,000 to 10,000 status calls a second |
| A link without a status had no limit | After a power loss of 64 hosts, the busiest gateway had accepted 15,176 instructions for starting validators, and refused all new ones for 11 s after the quorum |

## Decision

1. A validator states `batch_millis`: three times the excess of its loops' recent peak delay over 80 ms, at most 500 ms. It withdraws standing credit only from a delay of 500 ms, not 100 ms.
   The gateway adds the interval to its timeout, to its hedging, and to the time for which an instruction is timely.
2. From an interval of 150 ms, the validator's rounds and flush delay are those of high load.
3. The Java gateway applies the same formula to the lateness of its own timers, and extends its timeout by twice the excess.
4. The verification budget is 1.5 s in place of 0.2 s for envelopes within credit.
5. Initial credit is 2 KiB. In protocol version 4, a link without a status may send one envelope. An unavailable validator permits one envelope at a time.
6. A faulty link's claim of an overload counts, and an overdue instruction uses no grant that states one. Under overload, the newest instruction goes first.
7. The timeout's cap follows slow blocks up to 5 s, not 2.5 s. A copy counts as overtaken after three blocks, if that is above 600 ms. A link that has been silent for a timeout no longer keeps a gateway from using suspect ones.

A lying primary can state 500 ms, which delays an instruction that it then drops by up to 1 s more. No test has such a liar.

## Each step

Seven cores of a shared machine, one run each: p99 and worst window in s, and the final rate. Each row includes those above it.

| Change | `cpu-saturation` | `cold-overload` |
|---|---|---|
| Before | 7.2; 9.6; 7,241/s | 19.4; 19.9; 4,182/s |
| The batch interval; initial credit of 2 KiB; no overdue instruction on an `OVERLOADED` grant | 6.9; 7.4; 10,477/s | 8.1; 10.2; 7,186/s |
| The verification budget; faulty links' claims; batching by the oldest envelope's age (not kept) | 4.1; 4.9; 8,494/s | |
| Longer rounds | 2.4; 2.6; 12,357/s | |
| The gateway's own delay; a continuous formula | 2.3; 2.4; 12,690/s | 4.8; 5.9; 10,654/s |
| Without batching by age | 2.9; 3.0; 11,996/s | 5.2; 6.3; 11,024/s |

The gateway's own delay by itself, in M2 on 32 idle cores, alternating, with the rules of the fifth row:

| | p99 (s) | Final per second |
|---|---|---|
| Without | 10.1; 9.7; 6.5 | 16,304; 34,571; 36,973 |
| With | 4.2; 1.6; 1.7 | 29,045; 39,479; 40,887 |

In the model, which has no event loops:

| Change | Case | Before | After |
|---|---|---|---|
| Item 7 | 21 frozen with slow hosts, seven seeds: worst window in s | 4.5 to 12.9, mean 7.7; refusals in four | 4.1 to 7.2, mean 4.7; none |
| The newest first | Jump to 3×; burst to 1.2×; 3×, uniform: settled p99 in s | 1.95; 1.80; 1.91 | 1.76; 1.78; 1.67 |

`refusesNothingWhileSlowHostsDelayEveryRound` had passed by its seed: five of six others failed it. Two of six still do.

## Not kept

| Option | Result |
|---|---|
| Batching for twice the time by which the oldest envelope exceeds the usual latency | It gains 0.5 s at an onset, as above. In the model it took the slow onset of lies from 5.9 to 7.8 s, and kills on `global` from 1.6 to 1.8 s |
| An interval and a late threshold of 800 ms | `cpu-saturation`: 2.9 and 3.4 s, against 2.4 and 2.6 s |
| Standing credit of a constant 4 KiB, without the window's share | Slow hosts in the model: a mean of 7.5 s against 6.3 s. The runs of "Each step" had it, and those of "Results" did not |
| The higher cap and the three blocks, without the rule on silent links | Duplicates fell from 42% to 30%, but the mean worst window was 8.4 s |
| No blame for a copy that was sent within five blocks of the including one | No gain |
| Deleting the batching by fullness, in a surge and under overload | Not tried. They act before any loop is late, and were fitted on hosts |

A wrong guess: that seven validators on seven cores scale M2 down. Their compilers took a third of the machine, and the p99 was 27 s. Four validators with 2,250 gateways at 14,000/s resemble M2.

## Results

M3 on a 32-core virtual machine, four scenarios at a time on seven cores each, alternating, three runs each. Release 0.3.0 lacks `shared_cores`, so `taskset` pinned its processes at the same times.
∞ means that over 1% were unfinished. No run had a violation. This release left nothing unfinished, and refused no member within its share.

| Scenario | 0.3.0: p99 (s) | Final per second | Now: p99 (s) | Worst window | Final per second |
|---|---|---|---|---|---|
| `cpu-capacity` | 27.1; 27.6; 24.6 | 2,672; 3,212; 3,557 | 2.3; 3.2; 3.0 | 2.5; 3.6; 3.6 | 5,730; 5,714; 5,526 |
| `cpu-saturation` | 32.9; ∞; ∞ | 2,912; 4,357; 4,600 | 3.2; 3.3; 3.0 | 3.9; 4.0; 3.6 | 11,624; 11,637; 11,219 |
| `cpu-jump` | 43.2; 39.6; 35.7 | 4,412; 10,051; 7,223 | 3.8; 3.2; 3.2 | 4.7; 4.2; 3.9 | 19,749; 23,402; 19,840 |
| `cold-overload` | ∞; ∞; ∞ | 1,376; 5,688; 4,201 | 4.9; 5.0; 5.4 | 5.5; 6.0; 6.4 | 12,293; 10,619; 12,070 |
| `link-limit` | ∞; ∞; ∞ | 576; 1,503; 519 | 3.3; 3.4; 3.5 | 3.4; 3.6; 3.6 | 2,465; 2,484; 2,551 |
| `slow-disk` | 5.5; 5.9; 6.7 | 4,028; 4,013; 4,000 | 2.6; 2.5; 2.6 | 2.8; 2.6; 2.6 | 3,984; 3,975; 3,996 |

**Only `slow-disk` keeps 3 s in every run,** at 99% of the earlier rate. In the traced runs of the CPU scenarios, the excess came from the first 2 to 5 s. `link-limit` had 2.4 s at an earlier commit, and the cause of the difference is unknown.
`cpu-shortage` had one run of an intermediate build: 6.5 s, from 9.5 s, without a refusal.

M2 on 32 idle cores, alternating, at `cbc3820c`. Nothing was unfinished, and no run had a violation. In the first pair the virtual CPUs waited 23 and 42 s for their host, and otherwise under 3 s.

| | p99 (s) | Worst window | Final per second | Refused |
|---|---|---|---|---|
| 0.3.0 | 23.5; 18.4; 14.4 | 25.7; 22.3; 18.9 | 23,469; 33,201; 38,834 | 533,343; 414,782; 219,828 |
| Now | **5.2**; 2.1; 1.7 | 7.8; 2.4; 1.9 | 35,473; 39,078; 40,504 | 169,623; 65,316; 6,437 |

The miss is the backlog of the cold start, which had not drained when the 35 s of warm-up ended. `checks/promises/run fairness` passed five new seeds, with a p99 of 2.3 to 2.6 s.

**M1 misses** both 350 ms and the margin of 5% to 0.3.0. It ran in the same way at `b5515d36`, but the virtual CPUs waited 10 to 155 s per run for their host. No run separates these changes from the
release's others. In the first run the p99 stayed near 700 ms, which one validator with a batch interval could explain; that was not traced.

| | p50 (ms) | p99 (ms) | Cores per validator | Refused |
|---|---|---|---|---|
| 0.3.0 | 318; 295; 285 | 669; 423; 378 | 0.99; 0.92; 0.85 | 365; 0; 0 |
| Now | 331; 308; 296 | 762; 478; 430 | 1.15; 1.13; 1.12 | 0 |

On 64 hosts, one run each. **The two clusters are not comparable:** the second had one host that could not carry the standard load. Time limits cut off validators' reports in all of these runs, so their orders were checked only in part or not at all.

| Scenario | Before, first cluster | After, second cluster |
|---|---|---|
| Standard load, p99 (s) | 0.6 | 0.74, nothing refused |
| T8, three times the capacity: worst window (s); final per second | 3.4; 265,000 | 3.5; 234,000 |
| T11, power loss: p99 (s) of the instructions of second 26; of second 32; refused | 10.5; 4.8; 57,561 | 9.7; 3.6; 208,241 |
| T12, cold start: worst window (s) from the quorum; refused | 6.8; 49 | 11.8; 321,515 |

A cold start without these changes (`e3887003`), on the second cluster with that host replaced, had a worst window of 19.9 s from the start and 352,634 refusals, against 16.4 s and 321,515 with them.

## What remains

1. **Onsets.** Gateways spend their standing credit in single requests before any reply can state an interval, and their timeouts of 600 ms then cause status calls and new streams.
2. **Cold validators on slow hosts** make two to five rounds a second for over 10 s. The backlog outlasts the detector's allowance for a start, and is refused in part.
3. **An overdue instruction** is still admitted on standing credit, at any age below 30 s, if its gateway has too few working links to conclude an overload.
4. **`submit` and the durable gateway** accept an overload's first second. The backlog of a power loss still takes 11.9 s in the model.
