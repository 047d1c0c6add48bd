# Where the time goes in release 0.4.0

Model-written. Commit `970ee895` with [`1-trace-and-switches.patch`](separate-payloads/1-trace-and-switches.patch). 64 four-core AMD guests and 12 eight-core load hosts, `atlantic`, links of 1 Gbit/s,
default settings, 9,000 gateways and 40,000/s, for 35 s after 30 s of warm-up. Each figure is one run. **The guests lose up to 2.7 of their 4 cores to other tenants (*steal*), which moves
between them within minutes, and can change a result fourfold.** Read every row beside its steal.

[Release 0.5.0](host-runs-0.5.0.md#where-the-time-goes) repeats the table.

## The table

The limit is a modelled p99 of 333 ms without faults: the wait for a unit and five message delays, with free computing ([fault-free-tail](fault-free-tail.md)). With exactly q validators a round needs
the longest delay, 72 ms, so the same six steps and the gateway's round trip take about 600 ms (calculated).

| | No fault | 21 killed | The same, beside a slow host | Mixed lies | Full units to 22 | Units of 60 KB to 3 |
|---|---|---|---|---|---|---|
| Run | 14, before the fault | 22 | 14 | 2 | 3 | 25 |
| **Receipt: p50 / p99, ms** | 383 / 891 | 1,187 / 1,957 | 3,415 / 7,351 | 1,652 / 3,883 | 1,753 / 4,767 | 6,387 / 21,951 |
| *Phases: ms from a round's start until half / 90% / all of the honest validators have* | | | | | | |
| sent their unit | 7 / 28 / 119 | 8 / 41 / 112 | 18 / 82 / 289 | 12 / 78 / 254 | 10 / 42 / 151 | 16 / 66 / 128 |
| sent their share for its block | 188 / 207 / 324 | 529 / 561 / 630 | 1,406 / 1,496 / 1,678 | 776 / 887 / 1,280 | 716 / 758 / 840 | 2,617 / 2,660 / 2,743 |
| certified that block | 246 / 260 / 366 | 731 / 760 / 818 | 1,904 / 1,964 / 2,286 | 905 / 938 / 1,389 | 912 / 936 / 1,016 | 2,795 / 2,838 / 2,896 |
| **A round's critical path, ms** | **60** | **181** | **495** | **243** | **246** | **729** |
| propagation | 43 | 57 | 49 | 41 | 41 | 38 |
| sending, beyond propagation | 6 | 48 | **259** | 46 | 53 | 33 |
| signing and fsync | 8 | 45 | **146** | 29 | 60 | 26 |
| waiting for missing parents | 1 | 0 | 0 | **73** | 0 | **455** |
| waiting for acknowledgements | 0 | 0 | 0 | 12 | 0 | **173** |
| own pacing | 1 | 23 | 32 | 13 | **78** | 1 |
| queues and admission | 2 | 9 | 9 | 28 | 14 | 2 |
| *The median honest validator* | | | | | | |
| computes, cores of 4 | 1.45 | 1.33 | 1.48 | 1.88 | 1.76 | 1.48 |
| sends, MB/s of 125 | 15 | 14 | 12 | 31 | 26 | 19 |
| is in fsync | 7% | 4% | 4% | 6% | 5% | 3% |
| waits for peers' units | 87% | 96% | 96% | 85% | 95% | 97% |
| **The last one** | One host sent 64% of the last shares; steal 2.2 | One host, on 26% of the path; steal 1.7 | One host, on 49% of the path; steal 2.5 | Withheld units; the last shares from a slow host | One slow host, on 39% of the path | The three recipients, which relay |

Validators mostly wait, so the remedy is in how they coordinate. There are five causes.

1. **Rounds wait for liars' payloads.** A withheld unit that is not large enough to be heavy is linked by its few recipients, and everyone else must fetch it before the next round. Slow rounds then raise the median,
   and with it the threshold. In mixed lies those units had 135 to 200 KB. **Units of only 60 KB, sent to three validators, gave 24 s.** No scenario has that attack, and a lower unit limit cannot stop it.
2. **Validators forward to liars, and needlessly.** Up to 30 of 43 validators reported their uplink as scarce while the median one used a quarter of it. In run 21, forwarding timed out 1,181 times in a second, and up to 21,000 envelopes a second were requeued.
3. **Gateways resend too much at a fault's onset, and find an honest validator too late.** Under mixed lies, honest validators accepted 61,000 envelopes a second, against 32,000 later, and dropped a third as duplicates.
   In every run of 0.4.0 or the prototype with liars, the first second had a p99 of at least 3.4 s; 0.3.0 had 2.4 s. A probable cause, by reading: the timeout is at least 2 s while credit is scarce, and every third link leads to a liar.
4. **The slowest needed host sets the pace.** With exactly q honest validators, or while liars withhold shares, that cannot be avoided, but the host can be given less to do. It signs, checks, serves gateways and paces its
   pipelined payloads like the others; in run 3 that pacing took 190 ms of each round for 9 s.
5. **Lagging makes a slow validator slower.** It receives up to twice the usual bytes, as units and as blocks. When a quorum then needed such a validator, no receipt arrived for 10 s (run 1).

## Every run

*Window* is the worst 10 s p99, and *settled* the p99 from 10 s after the onset, in ms. *Steal* is the highest among the honest hosts, in cores. From run 10 on, the hosts that had been slowest ran the liars.
*Separate* is [`2-separate-payloads.patch`](separate-payloads/2-separate-payloads.patch), applied after the first, with `separate=1`. Switches are system properties, such as `-Dnauset.noForwarding=1`. No valid run had conflicting orders or a lost receipt.

| Run | Scenario | Code | Window | Settled | Refused | Steal | Note |
|---|---|---|---|---|---|---|---|
| 1 | 21 killed | 0.4.0 | 22,959 | 14,703 | 258,402 | 2.7 | Two hosts lagged before the fault; the start-up cache may still have been training |
| 14 | | 0.4.0 | 7,871 | 7,871 | 228,082 | 2.5 | |
| 22 | | 0.4.0 | 2,021 | 2,021 | 0 | 1.7 | |
| 18 | | Separate | 1,834 | 1,813 | 0 | 1.5 | |
| 23 | | Separate | 3,637 | 2,091 | 8,253 | 1.9 | Directly after run 22 |
| 5 | Mixed lies | **0.3.0** | **1,937** | 992 | 0 | | Its load calls `submit`, not `submitAsync` |
| 2 | | 0.4.0 | 4,499 | 3,225 | 6,267 | 1.5 | |
| 11 | | 0.4.0 | 3,933 | 3,543 | 14,979 | 2.1 | |
| 10 | | `noPipeline` | 5,303 | 3,075 | 27,586 | 2.2 | |
| 15 | | `noForwarding` | 4,699 | 3,923 | 15,889 | | |
| 9 | | Both, and `noHeavy` | 2,943 | 894 | 0 | 1.1 | Without the slowest host, which did not report |
| 6 | | Liars' floods limited to 80 KB | 3,361 | 1,485 | 6,956 | 2.2 | Its cold start had a p99 of 16 s |
| 8 | | `emptyWhileSending`, `strictSuspicion` | 21,391 | 12,663 | 502,284 | 2.4 | One honest host was far behind, so 22 faults |
| 20 | | Separate | 3,147 | 1,340 | 1,504 | 1.7 | The slowest host had crashed, in `OpenLists`, which assumes one staged list |
| 3 | Full units to 22 | 0.4.0 | 5,291 | 2,935 | 12 | 1.6 | |
| 4 | | Liars' floods limited to 40 KB | 2,889 | 1,209 | 0 | 1.4 | |
| 7 | | `emptyWhileSending` | Unfinished | | 429,585 | 2.3 | 22 faults, as in run 8 |
| 12 | | `emptyWhileSending` | 5,599 | 5,039 | 12,280 | 1.8 | |
| 19 | | Separate | 4,827 | 3,155 | 13,460 | 2.3 | Checkpoints waited 670 ms for one host |
| 26 | | Separate, `noForwarding` | 3,087 | 1,010 | 82 | 0.9 | The quietest hosts of all runs |
| 25 | 60 KB to 3 | 0.4.0 | **24,079** | 19,663 | 202,747 | 1.3 | 592 unfinished. `liarBytes=40000`, `liarEnvelopes=64`; forwarded envelopes add the rest |
| 13 | | `noPipeline` | 17,599 | 15,367 | 109,434 | 1.7 | 369 unfinished |
| 21 | | Separate | 5,351 | 4,803 | 37,275 | 2.1 | |
| 24 | | Separate, `noForwarding` | 4,003 | 1,773 | 505 | 2.0 | |

Runs 16 and 17 are void: two validators of run 15 were still running with the same genesis. Give each run its own.

## What the prototype shows

- **It removes cause 1.** Rounds took 66 to 103 ms under every attack, and missing parents at most 5 ms.
- **It met 3 s in no run with liars.** Causes 2 and 3 remain, and need their own fixes.
- **It shows no gain with 21 killed,** where the slowest host decides. Liars can force that case by falling silent, and can censor gateways as well. No run combined the two.
- **It costs about 200 ms without faults:** a median of 560 to 610 ms, against 365 to 475. It checks no certificate, and paces liars by a fixed size, so a real design needs more CPU time.

Wrong guesses: that a limit on the liars' volume would suffice (runs 4, 6 and 25), and that removing the pacer's wait, or pipelining, or forwarding alone would help (runs 10, 12 and 15).

## Repeating it

The scripts are beside the patches. Give each validator `--jvm-option=-Dnauset.trace=FILE`, and run `sample_prototype_metrics.py PORT` beside it. Put `trace-INDEX.xz` and `metrics-START.jsonl.gz` into one directory per host, and call
`report_prototype_trace.py DIRECTORY FROM_SECOND UNTIL_SECOND LIAR_COUNT`. It handles 64 validators, and estimates the clock offsets itself. Thirty-eight seconds of trace compress to about 0.8 MB per host.
