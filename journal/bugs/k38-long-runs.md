# Memory had no run longer than 12 minutes (K38, partly open)

**Found by** the model that compiled the known bugs from the journal.

**Run.** `scenarios/one-machine/one-hour.json` on commit `c6661d9`: four validators, 500 gateways and 2,000 instructions/s. All processes shared two
cores with other work, and each validator used 0.25 cores. So the cluster was overloaded for most of the first 50 minutes.

| Figure | Result |
|---|---|
| Offered, final, refused, without an outcome | 7,198,869; 5,443,994; 1,754,875; 0 |
| Violations of the history check | 0 |
| p50, p99 and maximum latency | 2.9 s, 241 s and 507 s ([K15](k15-overload-refusal.md)) |
| Validator 0's largest heap after a collection, by minutes 10, 20, 30, 40 and 50 | 132, 232, 376, 466 and 577 MB |
| The largest of all validators | 675 MB |
| Validators 0 and 1 after a forced full collection in minute 59 (`jcmd GC.class_histogram`) | 110 MB of objects each, and 121 MB of the collector's filler |
| Validator 0's retained units then, at round 47,124 | 385 |

**Result.** The steady growth was garbage in the old generation, and the heap stayed below the 1 GiB of the promise check. One measurement of the live heap
cannot exclude a slow leak: it had one `BlockRow` per block of the run (1.9 MB), and 4,550 TLS engines for 326 connections, which were not traced.

**A second run**, on commit `f1cc108b` and three cores of a machine whose load average reached 360, had no violation and no instruction without an outcome. It finalized 6,388,637 and
refused 810,232, with a p99 of 27 s. Forced collections of one validator show no leak:

| Minute | 10 | 20 | 30 | 40 | 50 | 58 |
|---|---|---|---|---|---|---|
| Objects without the filler (MB) | 62 | 78 | 103 | 105 | 106 | 105 |
| TLS engines | 644 | 1,472 | 1,054 | 610 | 469 | 464 |

Only the block rows grew throughout, to 54,760 (2.2 MB); their cache holds at most 65,536.

**Not done.** The first run has about 190,000 units, and neither has millions.

## The 10-minute restart

One run of `scenarios/one-machine/ten-minute-restart.json` on commit `08e37c3b`: four validators, 200 gateways and 2,000 instructions/s, with validator 0 killed for 600 s.
All processes shared four cores of a machine whose load average was above 100.

| Figure | Result |
|---|---|
| Offered, final, refused; violations | 1,620,904; 1,620,904; 0; 0 |
| From the restart to its vote, and to the whole history | 4.0 s; 33 s, for 1.2 million missed entries |
| Worst window's p99 during the outage, and after the restart | 1,419 ms; 470 ms |
| The same before the kill, 30 s after a cold start | **3,969 ms** |
| Largest live heap | 126 MB |

This is a twentieth of the promised load, on a sixteenth of the validators.
