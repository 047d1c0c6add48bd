# Pipelined payloads

This continues [ordinary units](ordinary-units.md) and [forwarding](forwarding.md).

## Problem

On 64 hosts with capped links, floods and 21 killed validators left the cluster at two rounds per second, with worst windows of 6 to 10 s. A trace of every unit
and of each connection's `tcp_info` showed two causes.

1. **The uplink was idle while a unit propagated, and the network idle while it was sent.** With exactly q validators a round took L + D: the longest delay, plus the time D
   for the copies of the largest unit. A unit holds the load of one round, so a round took L / (1 - u), where u is the busiest uplink's utilization. Forwarding left
   the largest unit at 1.8 times the median, and so u near 0.75 on 300 Mbit/s. The simulator shows this cause alone: rounds of 324 ms.
2. **A burst of 63 copies overflowed the uplink's queue.** Under the flood to 22 on 1 Gbit/s, a validator with units of 150 to 200 KB retransmitted 1,000 to 3,000 segments of
   60 KB in 24 s, about a quarter of its units' segments. Two validators with units under 90 KB retransmitted 48 and 107. The median copy was 70 ms late, but a tenth were over
   210 ms late, which is TCP's timeout for a lost last segment. Every round waited for one: 300 to 600 ms of excess delay, where the line rate explains 130. The simulator's links lose nothing.

## Decision

[The protocol](../docs/protocol.md#acknowledged-parents) has the rule. A payload is chosen one round early and sent at once, and only the header waits for the quorum. A round
then takes the longer of L and D, and any u below 1 is stable. No vote, block or stored format changes.

| Choice | Reason |
|---|---|
| Only when the copies take 24 ms or more, as measured by peers | It adds a round to an envelope's latency, and saves D in each of about five |
| It continues for 1 s after the last payload of 40% of that size | Faster rounds make payloads smaller. Each start costs an empty unit, and each end a double one |
| The payload follows the previous header after 6 ms | In one flush, the last peer's header would wait behind 62 payloads |
| Copies are paced over 0.8 of the estimate, less 15 ms | The probe counts from the first copy, so with a factor of 1 every estimate would confirm itself |
| Pacing takes at most 0.8 of the previous round | An estimate from idle units is 2 to 5 MB/s on any link |
| The core joins header and payload, not the transport | The simulator then runs the production code, and the payload is hashed early too |

## Results

On 64 hosts of one cluster, `atlantic`, the standard load, one run each. The worst window in ms, and the refused instructions of 1.4 million.

| Scenario | Before | Before, with CUBIC | Pipelined and paced |
|---|---|---|---|
| Flood to 22, 1 Gbit/s | 9,135; 112,488 | 7,635; 71,778 | 4,367; 3,347 |
| A member at 40%, 300 Mbit/s | p99 1,900 in the seconds before the next row's fault | | 596; 0 |
| The same, 21 killed | 6,763; 637,821 | 5,811; 684,294 | 2,023; 0 |
| Mixed lies, 1 Gbit/s | 8,431; 48,781 | | **20,527**; 276,176 |

Retransmissions under the flood fell to none. Pipelining was not run on hosts without pacing.

Simulated with 64 validators, 10,000/s of 1,600 bytes from Zipf gateways, 3 s of warm-up and 5 s of load, seed 1. A temporary change compressed the simulated disks, which
otherwise exceed the heap. The p99 from 2 s after the fault, and the block interval, in ms:

| Scenario | Before | Pipelined | And paced |
|---|---|---|---|
| 21 killed, 300 Mbit/s | 3,334; 324 | 726; 87 | 796; 94 |
| Unattested flood, 1 Gbit/s | 824; 114 | 751; 93 | Not run |
| Flood to 22, 1 Gbit/s | Out of heap; about 220 | 1,366; 134 | Not run |
| 10% more load at one validator, 300 Mbit/s | 1,298; 85 | 3,092; 58 | 3,364; 63 |
| The same, with a configured uplink | Not run | Not run | 492; 51 |
| That, and 21 killed | Not run | Not run | 664; 84 |

The fourth row measures its start. The simulated load begins at its full rate, without credit and before any estimate, so the busy validator queues 2 s of copies. Its forwarded
envelopes then reach the proxies at once and time out, and suspensions follow. Faster rounds make those timeouts shorter.

## Repairs after the first host runs

These replace the first, second, fourth and fifth choice above in part. They ran on hosts only together, except where a row gives its own figure.

| Fault of the first version | Evidence | Change |
|---|---|---|
| Pacing amplified a slow host's stalls. The probe counts them as transmission, and the next payload was paced by that | Two hosts' estimates fell from about 60 to 17 MB/s, and they completed half of the quorums under the flood | Pacing follows the highest estimate of 10 to 20 s, without the factor 0.8 |
| It lowered the estimate on uncapped, CPU-bound hosts | 127 MB/s at an offered 400,000/s, against 310 without pipelining at 300,000/s. 304,000/s became final | Pacing lasts at most 0.9 of the time between the first and the last arrival, which omits shared delays |
| Pipelining gained nothing at high load, where the round interval hides the transmission | 300,000/s, unpaced: a p50 of 1,445 ms, against 1,371 | The threshold includes what the load adds to the interval |
| It began on uncapped `global` links, where a round costs 135 ms | A p99 of 1,508 ms, on a cluster with slow hosts | It begins at a third of a round, between 24 and 45 ms |
| **A round of over 1 s ended it.** Units were then empty and double in turn, the median was 0, and honest units waited in the pacer | The unattested flood stayed at 0.4 rounds per second, with 297,112 unfinished. One host was also 14 s behind, and was replaced before the next run, which had 9,159 ms | Only a small payload ends it. A pipelined payload counts towards the median on arrival |

## Mixed lies

Two further causes showed in the traces.

- After a fork, every validator pushed the forker's newest units to every peer. With units of 200 to 340 KB, each received 7 to 15 MB of duplicates per fork. A variant whose copies
  exceed 2.5 MB is now only fetched. The duplicates of liars' units then peaked at 5 MB in a second, from 19.
- The fork's first stall makes all units larger than 80 KiB, and a suspected creator's unit was then heavy even if ordinary. So the three withholders' units were deferred at their
  recipients in nearly every round, and fetched from liars after 0.7 to 1.7 s. All liars link them, so no liar's unit was usable, each round waited for the slowest honest host, and units stayed
  large. Suspicion now restricts a creator only while more than f / 2 active ones need relays. This replaces that part of [ordinary units](ordinary-units.md).

A second cluster had about ten hosts that spent a fifth of their time creating and syncing their units, against 3 to 6% for the others. **Compare its rows only with each other.**
One run each, on 1 Gbit/s; the worst window in ms, and the refused instructions of 1.1 to 1.4 million.

| Code | Mixed lies | Flood to 22 | Flood to 3 | Unattested flood |
|---|---|---|---|---|
| Release 0.3.0 | **2,215**; 0 | | | |
| The first three repairs, and no push | 14,103; 258,984 | 13,263; 68,796 | 7,375; 0 | Unfinished |
| All five, and the slowest host replaced | 16,831; 121,155 | | | 9,159; 127,349 |
| That, with the unit limits of 0.3.0 | 14,983; 14,030 | | | 7,587; 187,803 |
| And a few withholders are relayed (kept) | 6,643; 10,474 | 7,399; 134,521 | | |
| That, with no unit heavy | 7,175; 24,761 | | | |
| The kept code, with the unit limits of 0.3.0 | 4,951; 3,093 | | | |

## Open

- **Mixed lies are still three times slower than in release 0.3.0** on the same hosts. Acknowledged parents no longer explain that, and the unit limits only in part. Liars' units of 300 to 510 KB arrive late and
  are fetched, with 5 to 12 MB/s of duplicates. A run without pipelining on those hosts was not made, so its share is unknown.
- No flood meets 3 s. With exactly q honest validators, the slowest hosts' processors set the pace: 50 to 200 ms from creating a unit to sending it, and stalls of up to 1 s. Untried: such a host
  could forward more than what exceeds the mean, and its pacing still delays its units by up to 400 ms.
- On a link that its connections share evenly, all copies arrive together, so the limit by their spread nearly ends the pacing. That is the simulator's link, which loses nothing. Hosts with
  segments of 60 KB retransmitted at most eight a second. No run had an MTU of 1,500.
- A heavy member's load that begins before the first estimate still causes the timeouts of the fourth simulated row.
- The simulator gives liars no gateways and links no queue limit, and so showed none of the faults of this section.

## Dropped

**A cap on the own unit,** at what the uplink sends in 100 ms or three quarters of the previous round, plus the proxies' allowances. It gave 2,895 ms in the fourth row, and 500 and
665 ms in the last two. A cap moves no load, and by calculation it cannot shorten a round that is L + D long without lowering the throughput.

## Wrong guesses

- That BBR's pacing caused the excess delay. Its rates were 60 Mbit/s and more per connection, and CUBIC left the slow rounds.
- That the first host run of mixed lies, at 20.5 s, was due to one lagging host alone. Its empty units were visible in that trace too.
- That forwarding was switched off under floods. It moved 16 to 26% of the bytes.
