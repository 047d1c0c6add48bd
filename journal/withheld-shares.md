# Withheld checkpoint shares

## Problem

On 64 hosts, `withhold` had a worst member of 3,921 ms, and `censor` directly after it 3,913 ms. With 16 validators on one machine,
each lie alone gave 869 and 1,528 ms. Pausing one honest validator for about a second gave 5,015 ms
(`scenarios/scaled/withhold-pauses-censor.json`). That slow hosts had the same effect is a guess.

Withholders hold their own shares as well as the honest ones, so they go on certifying while every honest validator waits for the
paused one. Clients saw receipts from the withholders only, marked honest validators faulty and moved to the liars. When those began
to censor, the f marks were used up, and gateways left at the rate of the failover tokens, over 7 s.

## Decision

- Before a process blames a receipt source, it asks for its height. A source that lacks the newest blocks gets two timeouts.
- The survey counts progress only at f + 1 validators.
- A validator that downloads a recent block sends its share. Before, the others had to download that block too.

[performance-0.1.0.md](performance-0.1.0.md#scaled-scenarios) has the alternating runs. The cost is one status call before a
censor is left, and up to a quarter of a timeout for a silent validator. A censor that reports a false low height gains a whole
timeout; the lab has no such lie.

## Steps

One run each, on a machine with other work.

| Version | p99, worst member (ms) |
|---|---|
| Before | 2,741, 5,015 |
| The two client changes, with three timeouts | 1,380, 2,053 |
| And shares for downloaded blocks | 1,782, 2,611 |

The share showed no gain here, where the lab's withholders serve blocks to everyone. It stays because `WithheldShareTest` stalls
without it.

## What failed

| Option | Result |
|---|---|
| Up to 2f marks (`2192440`) | `partitions-in-turn.json` left the load on three of seven validators: 1,434 refused in one run. With f marks, 590, 0 and 14; on `500b01e` at the same time, 0, 356 and 183. The withholding scenario had not gained from it. |
| The lower of the medians of 64 and of 15 latencies as the timeout | `censor-during-stall.json`: worst member 3,285 and 3,283 ms, against 3,733 and 3,491. Too few runs, and the next row's cost may be its own. |
| A send window that triples per flight while receipts take under 750 ms | One run each, together with the row above: refusals after an outage ended a second sooner, but p99 under overload rose from 3,377 to 4,451 ms. |
| The same after a flight without refusals (`2192440`) | Not measured: a wrong argument left it inactive in the benchmark. |
| A busy gateway keeps all three links of a race | `mixed-lies-global.json`: p99 2,479 against 3,133 ms in one pair, and 13,551 against 8,343 and 7,475 against 2,923 while the host took a quarter of the CPU time. Undecided. |

## Open

- A busy gateway adds no link during a race. In one trace its second link came 3 s after the failover and led to a censor. Its
  timeout had by then grown to 3.6 s, so instructions took 7.5 s.
- A validator that has paused keeps its mark for 20 s, and counts among the f.
