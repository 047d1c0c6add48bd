# The tail without faults, and with f validators down

Five latency targets were missed on hosts. **Decision:** validators write to their most distant peers first, and a busy gateway spreads
over near validators. Neither is expected to reach a target by itself, and the host figures below predate both. Times are p50 / p99 in ms.

## Bounds

The bound is `model/simulate_latency.py --prefer-timely --processing-ms 0 --jitter-ms 0`, one seed, with whole sites crashed in place of
random validators. It holds for this ordering rule and round interval, and omits the gateway's hop. Host figures are from one run each;
their p99 is that of a typical second.

| Case | Bound | Simulator with costs | Hosts | Target p99 | Round: bound; hosts |
|---|---|---|---|---|---|
| `atlantic` | 260 / 333 | 295 / 363 | 334 / 430 | 375 | 50; 56 |
| `global` | 611 / 751 | 679 / 825 | 704 / 860 | 850 | 106; 119 |
| `atlantic`, 150 validators, 75 ms interval | 358 / 444 | 398 / 495, scaled | 471 / 620 | 550 | 75; 80 |
| `atlantic`, 21 down | 392 / 428 | 493 / 539 | 600 / 700 | 650 | 71; 108 |
| `global`, 21 down | 900 / 982 | 997 / 1,091 | 1,243 / 1,730 | 1,300 | 163; 212 |

Where the rest goes:

- **Without faults, stalls.** Over 18 s on `atlantic`, p95 was 407 and p99 502; single seconds had 406 to 610. Every site had 7 to 25% of the
  slowest 1%, so the extra round of distant units is no longer the tail. Simulated pauses of up to 100 ms raise p99 from 350 to 415.
  Whether the hosts' stalls are collections, fsyncs or scheduling was not traced. Frankfurt's *median* was 376, so the target of 375 needs
  a shorter path too.
- **At 150, the timer.** Rounds take 80 ms at an interval of 75.
- **With exactly q validators, the slowest one.** Each of about five steps waits for the last fsync and the last write, which adds 37 to 49 ms.
- **On `global` with 21 down, also the busiest gateways** ([below](#gateways)).

## Validators

**Method.** `simulate --host-cores 2 --processing-ms 12 --jitter-ms 2`, with a temporary patch: 30 µs per action in place of measured CPU
time, 1 ms for input polling, the transport's order of writes, and the variants. Most runs of 64 validators exceeded their time limit on a busy machine. So
*scaled* runs have 22 validators, which also need all but one of the North American ones for a quorum, and a write that costs 1,020 µs (2,400 µs for 150).
They last 8 s, with `--pause-ms 20`; figures are medians of three seeds.

| Each alone, scaled | `atlantic` | `global` | For 150 | Result |
|---|---|---|---|---|
| Before | 284 / 350 | 581 / 714 | 398 / 495 | |
| **Write to distant peers first** | 278 / 345 | 575 / 706 | 395 / 486 | Kept |
| Write to near peers first | 286 / 356 | | | Worse |
| Wait up to 5 ms for a missing strong parent | 300 / 371 | | | Worse: one is always missing, so rounds take 56 ms |
| Wait up to 8 ms for a missing weak parent | 289 / 362 | | | Worse |
| London and Frankfurt create 25 and 15 ms after their quorum | 283 / 367 | | | Worse |
| Create after 25 ms when f + 1 peers are ahead | 284 / 350 | | | Identical runs |
| Interval of 40 ms | 279 / 349 | | | Rounds still wait 50 ms for a quorum |
| Interval of 25 ms | 280 / 367 | | | Worse |
| Interval of 60 ms; of 50 ms | | | 348 / 430; 345 / 428 | A fifth more rounds, on hosts that use 2.7 of 4 cores; needs a host run |
| No input polling | 282 / 351 | | | Not worth 0.04 cores |
| Half the store's delays, as an estimate for syncing parents early | 278 / 345 | | | Not built: it doubles the fsyncs |
| Checkpoint shares wait up to 20 ms; 50 ms | 290 / 355 (two seeds); 289 / 356 | | | The default stays 0 |
| Decide on f + 1 beacon shares | 273 / 327 | 546 / 683 | 384 / 481 | Unsafe as tried |

| 64 validators, one seed, 4 to 8 s, no pauses | `atlantic` | `global` | `atlantic`, 21 down | `global`, 21 down |
|---|---|---|---|---|
| Before | 295 / 363 | 679 / 825 | 493 / 539 | 997 / 1,091 |
| **Write to distant peers first** | 285 / 349 | 682 / 833 | 468 / 512 | 973 / 1,063 |
| Write to near peers first | 294 / 369 | | | |
| Wait up to 5 ms for a strong parent | 310 / 381 | | | |
| Decide on f + 1 beacon shares | 287 / 341 | | 436 / 489 | |

| Scaled, `atlantic`, `--pause-ms 100`, 12 seeds | Median | Range of p99 |
|---|---|---|
| Before | 304 / 415 | 388 to 466 |
| Write to distant peers first | 297 / 410 | 388 to 445, and one unexplained 625 |
| Interval of 40 ms | 292 / 398 | 385 to 442 |
| Decide on f + 1 beacon shares | 292 / 429 | 395 to 515 |

With 7 of 22 down, pauses of up to 0, 50 and 100 ms gave a p99 of 530, 568 and 609 on `atlantic`, and 1,078, 1,091 and 1,153 on `global`.

**The order of writes** uses the kernel's round trip, read every 600 ms. A liar that delays its acknowledgements gains only the first writes.
The simulator's 340 µs per write include the receiver's share, so hosts may gain less. The committed simulator still writes in index order.

**Deciding on f + 1 shares** has the largest gain, but changes a consensus rule. The quorum two rounds above a candidate is what rejects
units that a validator has not seen, and without it an unseen unit or fork could sort before the head. Under long pauses its gain at p99 disappears.

## Gateways

The guess was that gateways settle on distant standbys. That costs only 80 to 100 ms. With 21 validators killed on `global` hosts, from 10 s on:

| Members (a sample) | p50 | p99 |
|---|---|---|
| Own validator alive, no very busy gateway | 1,196 to 1,200 | 1,367 to 1,445 |
| Own validator in Virginia or Oregon, and dead | 1,274 to 1,302 | 1,446 to 1,487 |
| Those of the three busiest gateways; the third's validator is alive | 1,272 to 1,406 | 1,899 to 2,256 |

A unit carries the same bytes in a round of 212 ms as in one of 56. Each busy gateway put a window of four units on each of its nearest
validators, beside the displaced gateways' load, and these queued. The gateway model reproduces that tail once it has the hosts' rounds; its own
were 150 ms. Now a gateway first gives one unit to each link whose round trip exceeds the primary's by at most an eighth of the latency L.

| Model with rounds of 215 ms and no late units | Settled p99, two seeds |
|---|---|
| Before | 1,840, 1,960 |
| 1.5 units per link, within L / 8 | 1,800, 1,760 |
| 1.5 units, within L / 4 | 1,960, 1,880 |
| **1 unit, within L / 8** | 1,620, 1,640 |
| 1 unit, within L / 16 | 1,650, 1,660 |
| 0.75 units, within L / 8 | 1,650, 1,630 |

Fault-free figures did not change. The mean worst window went from 3,116 to 3,068 with mixed lies on `global` (eight seeds, which vary
by 300), from 1,903 to 1,858 with those at 150 validators, and from 2,078 to 2,085 with 21 frozen on `global` (four seeds each). Even
members with a live validator exceed 1,300, so that target also needs rounds of about 200 ms or less.
