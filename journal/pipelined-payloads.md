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

[The protocol](../docs/protocol.md#pipelined-payloads) has the rule. A payload is chosen one round early and sent at once, and only the header waits for the quorum. A round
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

## Dropped

**A cap on the own unit,** at what the uplink sends in 100 ms or three quarters of the previous round, plus the proxies' allowances. It gave 2,895 ms in the fourth row, and 500 and
665 ms in the last two. A cap moves no load, and by calculation it cannot shorten a round that is L + D long without lowering the throughput.

## Wrong guesses

- That BBR's pacing caused the excess delay. Its rates were 60 Mbit/s and more per connection, and CUBIC left the slow rounds.
- That forwarding was switched off under floods. It moved 16 to 26% of the bytes.
