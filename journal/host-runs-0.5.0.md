# Release 0.5.0 on 64 hosts

Model-written. [Where the time goes](where-the-time-goes.md) has release 0.4.0's figures, and [separate payloads](separate-payloads.md) has three runs of 0.4.0 on the hosts of the first series.

## Questions

One machine cannot answer these. 64 validators need about 100 cores at the standard load, and their floods exceed the simulator's memory.

1. Do [staged payloads](staged-payloads.md), with the changes to forwarding, failover and load shedding, keep every window under 3 s while 21 validators fail or lie? Where does the time go if not?
2. Does version 5 beat version 4 under attack, in alternating runs of one build?
3. What does it cost without faults, on narrow links, on `global`, with 150 validators and at the capacity?

## Method

64 unselected four-core guests and 12 eight-core load hosts, on `atlantic` with 4 ms of jitter and links of 1 Gbit/s. The scenarios are those of `scenarios/targets`, with 30 s of warm-up, 40 s of load, a fault from second 10 and a drain of at most 30 s.
Every run had its own genesis and new processes, without a start-up cache, and wrote the lab's trace. The virtual network used about 0.8 cores of each host.

*Window* is the worst 10 s p99. The p50 counts from the fault's onset, and *settled* is the p99 from 10 s after it, in ms. *Cores* is the mean of the honest validators' processes. *Steal* is the highest among the honest hosts, in cores.
*Orders* counts the honest validators whose orders were compared. No orders conflicted, and no receipt was lost.

## First series: finding the causes

All runs used protocol version 5 on one cluster of AMD hosts. Builds up to `66d9ecc3` staged every payload, and later ones stage on demand.

| Build | Scenario | p50 | Window | Settled | Refused | Cores | Steal | Orders | Note |
|---|---|---|---|---|---|---|---|---|---|
| `074c2f86` | No fault | 669 | 1,116 | 956 | 0 | 1.80 | 1.6 | 64 | Seven eighths of the hosts had experimental JVM options |
| `074c2f86` | 21 killed | 1,823 | **3,523** | 2,975 | 0 | 1.87 | 1.5 | 43 | |
| `074c2f86` | Mixed lies | 4,451 | **16,383** | 10,879 | 363,202 | 2.05 | 0.6 | 43 | The liars did not stage, in all runs of this build |
| `074c2f86` | 60 KB to 3 | 1,462 | **6,799** | 2,119 | 11 | 1.69 | 0.7 | 43 | |
| `074c2f86` | Full units to 22 | 2,267 | **12,927** | 6,123 | 91,562 | 1.90 | 0.8 | 43 | |
| `074c2f86` | Unattested flood | 5,207 | **21,999** | 18,671 | 491,741 | 2.14 | 1.1 | 43 | 359 unfinished. |
| `10bd417e` | Mixed lies | 2,881 | **12,759** | 8,663 | 31,414 | 2.19 | 0.4 | 43 | |
| `10bd417e` | Mixed lies | 2,137 | **10,911** | 5,039 | 91,814 | 2.25 | 0.4 | 43 | Checks, client loops and the compiler at nice 10 |
| `10bd417e` | T18 | 1,317 | **3,391** | 1,649 | 0 | 1.67 | 1.3 | 43 | The host with 1.5 cores never lagged |
| `10bd417e` | Unattested flood | 1,442 | **8,319** | 5,339 | 231,122 | 2.34 | 0.4 | 43 | |
| `66d9ecc3` | Full units to 22 | 1,607 | **5,479** | 3,689 | 28,279 | 2.19 | 0.6 | 43 | |
| `66d9ecc3` | T15, 21 killed | 4,351 | **13,927** | 6,983 | 509,858 | 1.57 | 1.8 | 43 | 300 Mbit/s |
| `d4fe6105` | Mixed lies | 2,028 | **11,375** | 4,107 | 7,426 | 2.20 | 0.6 | 43 | Four groups of hosts with different thread priorities |
| `d4fe6105` | 21 killed | 1,198 | 2,321 | 1,573 | 0 | 1.71 | 0.4 | 43 | |
| `d4fe6105` | T18 with 0.6 cores | 5,735 | **20,415** | 11,415 | 151,813 | 1.60 | 0.9 | 43 | That host had not backfilled its history when the run ended |
| `4cdaee40` | Mixed lies | 1,513 | **11,823** | 3,101 | 99,079 | 2.31 | 0.3 | 43 | |
| `4cdaee40` | Silent censors | 1,259 | **3,211** | 2,103 | 0 | 1.71 | 0.3 | 43 | |
| `4cdaee40` | 60 KB to 3 | 3,317 | **12,703** | 12,231 | 71,475 | 1.89 | 0.5 | 43 | 5 unfinished. |
| `4cdaee40` | T15, 21 killed | 3,583 | **6,991** | 5,655 | 1,842 | 1.55 | 0.6 | 43 | 300 Mbit/s |

### What each run showed

| Build | Finding | Measurement |
|---|---|---|
| `074c2f86` | Staging every payload costs more than T1 allows | The p50 rose from 386 to 669 ms. From sending to a quorum that holds a payload took 119 ms, to its confirmation 62, and to its unit 41. Flushes to peers rose from 1,890 to 2,680 a second |
| | After a plain kill, gateways resent to validators that were merely slower | Honest validators accepted 59,000 to 73,000 envelopes a second for 8 s, and 77,000 again 22 s later without a new fault. Each burst cut the rounds from 7 to 4 a second |
| | Honest units took liars' unstaged units as weak parents | Validators' votes for such a unit ended up to 2 s apart. Under mixed lies, 17% of honest units waited over 100 ms to become linkable, which was 208 ms of a 441 ms round |
| | The slowest host's unchecked signatures paced all rounds | 172 ms of a 444 ms round under the unattested flood |
| | Load shedding began 25 s late | A host with 1.5 cores of steal was on 26% of the critical path, and the last voter of 27% of all payloads |
| `10bd417e` | An onset saturates the hosts, and the overload sustains itself | For 18 s the hosts used about 3.7 of 4 cores. The slow hosts' consensus threads were inside a step for 70 to 100% of the time, but ran for only 0.25 s of each second. A first copy took 3.4 s, so every envelope timed out |
| | Thread priorities help | With the other threads at nice 10, those rounds fell from 393 to 238 ms. Unchecked signatures then paced them for 97 ms |
| | Validators forwarded on idle links | Up to 42 of 43 reported a scarce uplink while sending 29 of 125 MB/s |
| `66d9ecc3` | The repair of that forwarded nothing on links of 300 Mbit/s | The heavy member's validator accepted 800 of its 16,000 envelopes a second. Credit fell before any queue became permanent |
| `d4fe6105` | A cold start caused a demand for staging of 60 s | In both runs, 3 s after the load began. One validator's relays sufficed |
| | A suspended validator read no blocks | It stayed at one height for 35 s, and receipts paused for 6.2 s when the quorum needed it. Lag notices had filled its bulk lane |
| `4cdaee40` | Credit delayed the gateways that had to move | Under mixed lies the median window fell from 3.0 to 1.4 MB, of which 1.2 to 1.8 were used, while queues were nearly empty. The liars' members had a p99 of 5 to 12 s and 97% of the refusals |
| | A recipient of withheld units skipped rounds | It followed a quorum of 21 liars and 22 honest validators. The skipped round then had at most 42 honest units, and took 1.1 to 3.2 s. That happened seven times in 20 s |
| | Busy honest creators caused demands | With silent censors, each demand was followed by the next within a second. On 300 Mbit/s staging never ended, and rounds took 326 ms with the uplinks 42% busy, because votes and headers queued behind payloads |

### Wrong guesses

- That one block of the mixed lies took 2.5 s to execute on every host. The three hosts examined all had their signature checks at nice 10; the median was 384 ms.
- That 6 to 13% of staged payloads never entered a unit. The trace lacked the event for units that were not sent by broadcast.
- That 1.5 cores make a validator lag on these hosts. The virtual network runs outside that limit, and the validator shed its checks and gateways within 4 s.

## Second series: the targets

Two such clusters ran side by side, A and B, so that the runs fitted the time. Together, with ten more hosts, they also held 150 validators.
All were AMD hosts; in the large run, twelve validators had four cores of an eight-core host. Rows use version 5 unless they say otherwise. The builds follow each other in the order `65826c02`, `444a8953`, `af7354c3`, `dc810e87`,
so the repeats of a scenario are **not all of one build**. For mixed lies, in both series, the p50 and the settled p99 count from the last liar's start, 2 s after the others.

| Build | Scenario | p50 | Window | Settled | Refused | Cores | Steal | Orders | Note |
|---|---|---|---|---|---|---|---|---|---|
| `dc810e87` | A: No fault | 407 | 909 | 873 | 0 | 1.58 | 1.3 | 64 | p99 886 |
| `444a8953` | B: 21 killed | 713 | 1,234 | 1,084 | 0 | 1.55 | 0.8 | 43 | |
| `dc810e87` | A: 21 killed | 689 | 1,265 | 1,053 | 0 | 1.55 | 0.4 | 43 | |
| `dc810e87` | B: 21 killed | 685 | 1,196 | 1,061 | 0 | 1.56 | 0.4 | 43 | |
| `af7354c3` | B: 21 killed, 1% loss | 1,326 | 1,922 | 1,882 | 0 | 1.35 | 1.0 | 43 | A new build was copied to the hosts during the run |
| `444a8953` | A: Silent censors | 700 | 1,731 | 1,076 | 0 | 1.50 | 0.5 | 43 | Worst member 2,295 |
| `af7354c3` | A: Silent censors | 771 | 1,807 | 1,180 | 0 | 1.44 | 1.0 | 43 | Worst member 2,020. A new build was copied during the run |
| `dc810e87` | B: Silent censors | 769 | 1,739 | 1,181 | 0 | 1.45 | 0.3 | 43 | Worst member 2,289 |
| `444a8953` | A: T15, 21 killed | 924 | 2,155 | 1,277 | 0 | 1.57 | 0.4 | 43 | 300 Mbit/s. The p99 before the kill fell from 1,450 to 716 |
| `444a8953` | B: T18 | 911 | 1,462 | 1,276 | 0 | 1.34 | 1.6 | 43 | The host with 1.5 cores never lagged |
| `444a8953` | A: T18 with 0.6 cores | 4,239 | **15,423** | 8,095 | 197,186 | 1.73 | 1.5 | 43 | It lagged. No receipt for 3,761 ms |
| `65826c02` | B: 60 KB to 3 | 1,308 | **6,355** | 1,815 | 5 | 1.92 | 0.8 | 43 | |
| `444a8953` | A: 60 KB to 3, **version 4** | 6,047 | **26,607** | 16,719 | 473,154 | 1.68 | 0.3 | 43 | 15 unfinished after a drain of 20 s |
| `af7354c3` | A: 60 KB to 3 | 1,361 | **3,941** | 2,247 | 0 | 1.95 | 0.9 | 43 | |
| `af7354c3` | B: 60 KB to 3 | 1,287 | **4,031** | 1,706 | 0 | 1.90 | 0.8 | 43 | |
| `65826c02` | A: Mixed lies | 2,353 | **11,023** | 3,621 | 6,814 | 2.28 | 1.5 | 43 | One honest validator was catching up at the onset |
| `444a8953` | B: Mixed lies | 1,329 | **7,071** | 1,741 | 161 | 2.30 | 0.3 | 43 | |
| `444a8953` | B: Mixed lies, **version 4** | 1,223 | **5,367** | 2,007 | 120 | 2.25 | 0.3 | 43 | |
| `af7354c3` | B: Mixed lies | 1,469 | **6,543** | 2,367 | 4 | 2.29 | 1.4 | 43 | |
| `af7354c3` | A: Mixed lies | 1,276 | **5,903** | 1,724 | 13 | 2.22 | 0.6 | 43 | |
| `dc810e87` | A: Mixed lies | 1,993 | **7,819** | 4,395 | 276 | 2.29 | 1.9 | 43 | Hosts were added to the network during the run |
| `dc810e87` | B: Full units to 22 | 1,688 | **9,975** | 4,147 | 448 | 2.39 | 0.4 | 43 | Likewise. Generator lag 237 ms, at most 14 of it in the library |
| `dc810e87` | 150 validators, 49 mixed liars | 2,821 | **16,143** | 7,615 | 258,449 | 2.33 | 1.1 | 101 | Heap 1,168 MiB. No trace |

**Not run,** because the budget for hosts was spent: every run on `global`, the capacity (T6), an overload after the change to credit, frozen validators, 150 validators without a fault, T15 with censors, the other sizes and
recipient counts of withheld units, each lie alone, and the unattested flood on a final build. Version 4 ran only once each under mixed lies and 60 KB, and never with kills or silent censors.

### Answers

1. **For crashes and silent censors, yes. For active liars, no.** T3, T4, T15 with 21 killed and silent censors held in every run, with no refusal. Under active liars the first 4 to 16 s miss. The p99 then falls to about 2 s, but rose above 3 s again in three runs.
2. **Under the 60 KB attack, yes:** 3.9 s against 26.6 s on the same hosts, with no refusal against 473,000. **Under mixed lies, no:** version 4's one run had 5.4 s, and version 5 had 6.5 and 7.1 s on the same hosts. Both settled near 2 s.
   Release 0.4.0 had 3.9 to 4.5 s under mixed lies and 5.3 s under full units to 22, on [other hosts](where-the-time-goes.md), against 5.9 to 7.8 s and 10.0 s here.
3. **Without faults, the p99 is 886 ms against 574 ms** for release 0.4.0 on the first series' hosts, which misses T1 by 62 ms. The median rose by 21 ms, and the CPU time did not rise. 150 validators are much slower than in release 0.4.0's one run, on other hosts.

## Where the time goes

The limits are [as before](where-the-time-goes.md#the-table): a p99 of 333 ms without faults, and about 600 ms with exactly q validators. Each column covers one run, from the onset to the end. The build is `dc810e87`, or `af7354c3` for 60 KB.
Where the trace lacks a unit's send time, its first arrival stands in for it.

| | No fault | 21 killed | Silent censors | 60 KB to 3 | Mixed lies | Full units to 22 |
|---|---|---|---|---|---|---|
| **Receipt: p50 / p99, ms** | 407 / 886 | 689 / 1,137 | 769 / 1,486 | 1,287 / 3,403 | 1,993 / 6,359 | 1,688 / 8,119 |
| *Phases: ms from a round's start until half / 90% / all of the honest validators have* | | | | | | |
| sent their unit | 10 / 25 / 116 | 8 / 25 / 42 | 8 / 31 / 52 | 10 / 43 / 89 | 19 / 86 / 242 | 14 / 68 / 126 |
| decided its block | 189 / 202 / 266 | 318 / 335 / 346 | 346 / 373 / 389 | 466 / 499 / 523 | 540 / 620 / 932 | 372 / 421 / 489 |
| sent their share | 198 / 214 / 304 | 330 / 345 / 366 | 356 / 384 / 408 | 482 / 520 / 566 | 712 / 807 / 982 | **683** / 752 / 834 |
| certified the block | 256 / 269 / 339 | 433 / 450 / 467 | 476 / 503 / 526 | 632 / 669 / 719 | 782 / 821 / 1,079 | 905 / 939 / 982 |
| **A round's critical path, ms** | **62** | **107** | **118** | **158** | **212** | **144** |
| propagation | 43 | 65 | 59 | 59 | 41 | 40 |
| sending, beyond propagation | 6 | 21 | 41 | 60 | 44 | 28 |
| signing and fsync | 9 | 16 | 14 | 28 | 47 | 20 |
| waiting for missing parents | 0 | 0 | 0 | 3 | **46** | 14 |
| waiting for votes | 0 | 0 | 0 | 0 | 7 | 1 |
| own pacing | 2 | 4 | 3 | 6 | 15 | **35** |
| queues and admission | 1 | 2 | 1 | 2 | 12 | 5 |
| *A staged payload, median ms* | Not staged | Not staged | Not staged | | | |
| until a quorum holds it | | | | 142 | 204 | 173 |
| then until it is confirmed | | | | 68 | 105 | 93 |
| then until its unit | | | | 110 | 183 | 100 |
| *The median honest validator* | | | | | | |
| computes, cores of 4; its whole host | 1.57; 2.58 | 1.55; 2.40 | 1.46; 2.32 | 1.93; 2.99 | 2.36; **3.54** | 2.43; **3.67** |
| sends, MB/s of 125 | 17 | 11 | 21 | 27 | 31 | 28 |
| is in fsync | 7% | 4% | | 6% | 7% | 8% |
| waits for peers' units | 83% | 92% | 92% | 90% | 67% | 55% |
| **The last one** | Three hosts with a steal of 1.2 to 1.3 sent 79% of the last shares | No host on more than 10% of the path | One host on 15% | One host on 10% | One host on 12%; steal 1.9 | No host on more than 5% |

With 21 killed, the p99 is within twice its limit. Under active liars the bottleneck has moved from waiting for their units to the hosts' CPU time at the onset.

## What stands in the way

| Miss | Cause | Measurement |
|---|---|---|
| Mixed lies, 5.9 to 7.8 s | The onset saturates every host. Forks, checks, failover and newly compiled code coincide, and staging adds its steps to rounds that are already slow. First copies then exceed the gateways' timeout, and their resends prolong the overload | In the first 8 s of the last run, the median host used 3.76 of 4 cores, and rounds took 254 ms, 79 of them for missing parents. A payload took 2.6 s to its checkpoint at the median, and 4.5 s at the 99th percentile. Honest validators accepted 47,000 to 59,000 envelopes a second for 14 s. In two runs the p99 rose above 3 s again about 17 s after the onset |
| 60 KB to 3, 3.9 and 4.0 s | The same, more mildly. The liars act as censors, so a moved envelope needs a timeout and then a staged attempt | A payload took 1.6 to 1.8 s in the first 4 s. Accepted envelopes peaked at 67,000 and 77,000 a second. The p99 was above 3 s for 4 and 8 s |
| Full units to 22, 10.0 s | Blocks wait for execution at the onset. By reading, they hold the liars' units of the rounds before staging is enforced, which nobody has attested, so every validator checks all of their signatures | The blocks decided 2 s after the onset took 2.3 to 2.8 s from decision to share at the median host, and receipts stopped for 2.6 s. Hosts used 3.76 cores, and checked 13,600 signatures a second |
| 150 validators with 49 liars, 16.1 s | The hosts have no spare CPU time even before the fault, so the overload is longer | The median host used 3.57 cores before the fault, with 4,800 flushes a second, and the p99 was 1.1 to 1.5 s. Rounds fell to 1 to 3 a second for 12 s. Signature checks limited the credit of 58 to 93 of the 101 honest validators |
| A validator that has lagged, 15.4 s | Receipts paused for 3.8 s when the quorum needed it, and it then carried too few rounds. The cluster's overload is refused too late to keep accepted instructions under 3 s | With 0.6 cores it was on 33% of the critical path, at 2 to 4 rounds a second. T18's own 1.5 cores did not make it lag, so that pass does not test the catch-up |
| No fault, 886 ms | Gateways that had left their member's validator [did not return](bugs/gateways-never-returned-after-a-shortage.md), which is fixed | 45 members had a p99 of 440 to 670 ms, and 19 had 740 to 1,000 ms. Fourteen of those 19 validators accepted about half of their member's load or less, and only three had shed gateways. From a unit to its checkpoint took 323 ms, as in release 0.4.0. Version 4 shows the same tail |

**Wrong guess:** that the runs on `global` would fit after the others. Their hosts were started, and given back unused.

## Third series: the decision on staged payloads

**Questions.** Why did gateways leave their validators? Does version 5 beat version 4 on the same hosts, with the new gateways? What do the CPU-bound onsets and starts spend their time on? Do 30,000 seeds and the planted bugs pass?

One cluster of AMD hosts as before, with six-core load hosts. The trials below had 25 s of load, a fault from second 10, and a drain of 15 s. Their hosts were stopped 20 s after the drain, so under floods up to half of the orders were not read;
*Orders* counts the others, and none conflicted. The builds are `c637eee8` to `973120f9`, each with the switches named. *Inline* is `-XX:FreqInlineSize=100 -XX:MaxInlineLevel=7 -XX:InlineSmallCode=1000`, *inline 2* the same with 50, 5 and 600,
and *traps* `-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`.

| Scenario | Version | Variant | Window | Settled | Refused | Steal | Orders |
|---|---|---|---|---|---|---|---|
| No fault | 5 | [Gateways return](bugs/gateways-never-returned-after-a-shortage.md); p99 494 | 519 | | 0 | 0.6 | 64 |
| The same | 5 | The start-up cache was still training, and one host lagged | 1,125 | | 0 | 0.4 | 64 |
| Mixed lies | 5 | | 7,383 | 1,732 | 2 | 0.3 | 43 |
| | 5 | Traps | 5,979 | | 0 | 0.4 | 42 |
| | 5 | Traps, inline | 6,203 | 1,291 | 0 | 0.4 | 43 |
| | 5 | The same; checks and clients above the compiler | 6,595 | | 0 | 1.7 | 43 |
| | 5 | Traps, inline; A | 8,035 | | 383 | 0.4 | 43 |
| | 5 | Inline 2; D | 8,591 | | 3 | 0.5 | 43 |
| | 4 | | 8,663 | 2,373 | 15 | 0.7 | 37 |
| | 4 | Inline 2; reports | 6,519 | 1,515 | 206 | 0.5 | 42 |
| Full units to 22 | 5 | | 8,735 | 4,599 | 471 | 0.5 | 22 |
| | 5 | A, with a burst | 10,375 | 4,491 | 16,070 | 0.4 | 29 |
| | 5 | Traps, inline; checks and clients above the compiler | 9,119 | | 101 | 0.5 | 33 |
| | 5 | Traps, inline; A | 8,591 | | 105 | 0.5 | 35 |
| | 5 | The same without A's wait, and with half the pool | 8,247 | | 10 | 0.4 | 42 |
| | 5 | Traps, inline; B, with a wait of 1,500 ms | 8,087 | | 12 | 1.3 | 38 |
| | 5 | The same with a burst and half the pool | 8,159 | 2,757 | 18 | 0.6 | 42 |
| | 5 | Inline 2; C | 3,339 | 1,214 | 0 | 0.6 | 43 |
| | 5 | Inline 2; D | 14,783 | 7,151 | 17,773 | 0.3 | 19 |
| | 4 | | **2,623** | 1,480 | 0 | 1.2 | 43 |
| Full units to 3 | 4 | Inline 2; reports | **2,329** | 915 | 0 | 0.3 | 43 |
| Unattested flood | 5 | Inline 2; B | 4,215 | 1,973 | 121 | 0.3 | 40 |
| | 5 | Inline 2; D | 19,631 | 15,087 | 79,547 | 0.5 | 16 |
| | 4 | Inline 2; reports | **2,687** | 1,174 | 0 | 0.8 | 42 |
| 60 KB to 3 | 5 | Inline 2; B | 3,593 | 1,728 | 0 | 0.9 | 43 |
| | 4 | Inline 2; reports | 5,039 | 1,091 | 55 | 0.7 | 43 |
| 60 KB to 11 | 5 | Inline 2; B | **2,863** | 2,793 | 0 | 1.1 | 42 |
| | 4 | Inline 2; reports. No round for 5 s | 12,079 | 12,351 | 0; 148 unfinished | 0.4 | 28 |

One further run of mixed lies is void: its gateways started beside the previous run's validators, and a fifth of them closed.

| Variant | Rule | Outcome |
|---|---|---|
| Reports | Version 4's rules with version 5's [withholding reports](withholding-reports.md): what would ship without staging | It repairs three recipients, and not eleven, whom no majority reports |
| A | The pacer of unstaged units has no burst, votes for units pass 3,000 signatures a second, and a round waits 600 ms for an expected unit before it takes an unconfirmed one | No gain. One confirmed unit of a liar has the others as parents, so all 35 of the first two rounds were linked, as before |
| B | No burst and that wait; a unit near a demand's start is confirmed only if nearly all hold it | 15 units were linked, and blocks no longer waited 2.6 s for checks. The window stayed, because a staged attempt took 2 s and a censored envelope needs two |
| C | B, and units that exceed the pacer need votes instead of causing a demand | 3.3 s once. A busy honest creator then needed votes in every round |
| D | C, but a creator leaves that state with its last deferred unit ([patch](staged-payloads/votes-for-excess-units.patch), which also demands staging for a confirmed unit; the runs did not) | Far worse. The round's exceptions let a flood in for as long as it lasted, and the demand came late. **A to D were all dropped** |

### The compiler

During the first 8 s of lies, the optimizing compiler ran for 0.65 to 0.8 cores of the median host, more than any other thread, and the first-tier one for 0.1. After a cold start they took 0.87 and 0.28 for 14 s. These cold starts had the start-up cache,
and count from the first quorum.

| Options | Optimizing compiler, cores | Window | Refused in all | Second from which every p50 is below 3 s |
|---|---|---|---|---|
| Default | 0.87 | 14,135 | 218,480 | 13 |
| Traps, inline | 0.64 | 13,287 | 29,335 | 7 |
| **Inline 2** | 0.45 | 13,279 | 429 | 6 |
| Inline 2, with the gateways that postpone their standbys (`73162cca`) | | 14,887 | 7,049 | 10 |

In the third row two validators started 26 s late, and had not backfilled their history when the run ended; the history check reported that.

Inline 2 is now the validators' default. The postponed standbys were [undone](bugs/standbys-crowd-out-first-links.md).

| 400,000/s on links of 1 Gbit/s, which limit it; orders mostly unread | Final per second | p99 | Cores |
|---|---|---|---|
| Release 0.4.0 | 190,000 | 3,483 | 1.84 |
| Default options | 201,000 | 3,683 | 1.86 |
| Inline 2; one load host fell behind its schedule | 190,000 | 12,791 | |

### Final runs

Build `4a127bb0` with inline 2, 40 s of load and a drain of 30 s, in this order on the same hosts. No compared orders conflicted. The steal is the highest of any validator's host.

| Scenario | Version | Window | Settled | Refused | Steal | Orders |
|---|---|---|---|---|---|---|
| Full units to 22. The gateways started late, and were not yet warm | 5 | 9,103 | 3,665 | 389 | 1.2 | 43 |
| | 4 | **2,487** | 1,777 | 0 | 0.9 | 43 |
| 60 KB to 11 | 4 | 7,967 | 7,223 | 0 | 0.8 | 43 |
| | 5 | **2,937** | 2,355 | 0 | 1.1 | 43 |
| Mixed lies | 5 | 7,799 | 1,600 | 7 | 0.8 | 42; one was not fetched |
| | 4 | 4,081 | 1,367 | 0 | 0.5 | The same |
| 60 KB to 3 | 5 | 3,449 | 1,886 | 0 | 1.2 | 43 |
| T3, 21 killed | 5 | **1,358** | 967 | 0 | 0.6 | 43 |

| Further run | Result |
|---|---|
| T9, one validator down for 10 minutes | It voted 9 to 10 s after its start, and had the whole history after 148 s. From the kill on, the worst window was 902 ms, and nothing was refused. The gateways started late, which gave 14.8 s and 110,486 refusals before the kill. The hosts were stopped before they had read the order, so **no order was compared** |
| T17, sealed, with a key block for each payment | **Missed.** The load generators were up to 41 s behind their schedule, one shard's result is missing, and 46,177 payments had no outcome at the end. The median was 496 ms. The cause was not examined |
| T15, one member at 40% on 300 Mbit/s, at `9c6f4abd` | **7,707 ms** and 4,170 refusals, in the first 13 s and for the members of one site; then 1,221 ms. Nobody demanded staging. The load hosts had that limit too, by mistake, which may be the cause |
| T8, three times the capacity through `submit` | **24 s,** and 15 s for members within their share, of whose payments 1.9% were refused. The generators were saturated |
| T11, a power loss | **21 s,** or 12.6 s from the quorum, and 142,933 refusals. With the earlier compiler options: 23.3 s, 14.4 s and 237,587 |

`global` and 150 validators were not run.

### Seeds

| Build | Seeds | Failures | Planted bugs |
|---|---|---|---|
| `73162cca` | 30,000 | Two, from a [checker's premise](review-checkers-0.5.0.md) | 44 of 47 caught within the time limit |
| `9c6f4abd` | 30,400 | 63023941 was [a stall](bugs/read-pause-stopped-a-bare-quorum.md). In 63024926 and 63029326 a validator kept 34 full payloads of one creator, against a bound of 33; that is open | 44 of 47 caught within the time limit |
| `e6cd33e1`, with that stall's fix | 1,200 | None | The other three were caught, at `9c6f4abd` |

## Fourth series: the release

**Questions,** which need 64 to 150 hosts. Does every honest order agree after 21 mixed liars and a power loss of all? How do three runs each of T3, mixed lies, 60 KB to three and silent censors differ?
What are the figures of this release for the targets that it has never run: `global`, 150 validators with the final gateways, frozen validators, T12, T15 with unlimited load hosts, T16 and T17? Do 30,000 new seeds and the planted bugs pass?

Two clusters of 64 four-core and 12 eight-core hosts ran side by side, with the method above and the build `b9f098ec`. Only the validators' links were limited. T17 had all 24 load hosts and 60 s of warm-up.
The runs of 150 validators used 138 four-core and 12 eight-core hosts. No compared orders conflicted, and no instruction was unfinished. *Lag* is the load generators' p99, and in parentheses the part of it in the client library.

| Scenario | p50 | p99 | Window | Settled | Refused | Steal | Orders | Lag | Note |
|---|---|---|---|---|---|---|---|---|---|
| T1 | 382 | 610 | 698 | | 0 | 1.6 | 64 | 3 | 1.48 cores |
| T3, killed | 1,779 | | **15,535** | 9,287 | 33 | 0.5 | 43 | 276 (267) | A needed validator had started 17 s late, because its host was still running seeds. It had not yet voted at the kill |
| | 974 | | 1,723 | 1,691 | 0 | 1.8 | 43 | 25 | |
| | 640 | | 993 | 874 | 0 | 0.7 | 43 | 8 | |
| T3, frozen | 636 | | 1,518 | 855 | 0 | 0.5 | 43 | 5 | |
| T4 | 857 | | 1,378 | 1,351 | 0 | 1.7 | 43 | 2 | |
| Silent censors | 773 | | 2,157 | 1,331 | 0 | 1.2 | 43 | 3 | |
| | 718 | | 1,687 | 1,026 | 0 | 0.9 | 43 | 12 | |
| | 1,032 | | 2,367 | 1,700 | 0 | 1.8 | 43 | 2 | |
| 60 KB to 3 | 1,332 | | **3,465** | 2,023 | 0 | 1.6 | 43 | 15 | |
| | 1,109 | | **3,065** | 1,853 | 0 | 0.9 | 43 | 46 | |
| | 1,144 | | **5,091** | 1,806 | 0 | 0.7 | 43 | 94 | |
| Mixed lies | 1,198 | | **5,607** | 1,835 | 0 | 1.1 | 43 | 60 | |
| | 1,105 | | **6,239** | 1,478 | 0 | 0.8 | 43 | 19 | |
| | 1,431 | | **7,243** | 2,715 | 39 | 1.4 | 43 | 54 | Readers lagged by at most 2.0 s in the three runs |
| Mixed lies, then a power loss of all | 2,409 | | **31,359** | | 394,768 | 1.1 | 43 | 111 (87) | Heap 985 MiB. A [second stall](bugs/rounds-waited-for-unlinkable-units.md) began 33 s after the power had returned |
| T7 | 631 | 944 | 978 | | 0 | 1.5 | 150 | 2 | 1.79 cores |
| T7, 49 mixed liars | 2,075 | | **18,271** | 11,143 | 171,748 | 1.9 | 101 | 144 (69) | Heap 1,019 MiB. It had recovered after 21 s, and then stalled with the same symptoms as the run above |
| T11, 22 frozen for 5 s | | | 9,367 | | 0 | 0.9 | 64 | 190 (171) | **5.3 s** for the instructions of 2 s after the resumption, and under 3 s from 5 s after it |
| T12, files | 612 | 1,257 | 1,547 | | 0 | 1.5 | 64 | 5 | |
| T12, all gateways restart | 367 | 1,637 | 2,167 | 458 | **631** | 0.9 | 64 | 9 | The refusals were in the two seconds of the restart |
| T15, 300 Mbit/s | 609 | **1,325** | 1,479 | | 0 | 1.5 | 64 | 4 | So the third series' 7.7 s came from the load hosts' limit, or from those hosts |
| T16, unlimited links | 1,092 | **2,012** | 2,295 | | **71** | 0.4 | 58 | 8 | Seven hosts were stopped before they had written their reports |
| T17 | 427 | 654 | 770 | | 0 | 0.8 | 64 | 9 | A key block for each payment; 7% above T1. Inboxes lagged by at most 546 ms |
| T18 | 400 | | 1,039 | 807 | 0 | 0.8 | 43 | 5 | The host with 1.5 cores did not lag |

**The pause.** Release 0.4.0 had 1.3 s from 3 s after the resumption, on other hosts; this run had 4.3 s there. The first block came 1 s after the resumption, beside 1,848 new connections. The backlog exceeded the pacer, so validators
demanded staging. For 7 s the rounds then ran at 2 to 8 a second instead of 16, while the median host used about 3 cores. It was not run in version 4, so the share of staging is unknown.

**The late validator** in the first run of T3 used all four cores from its start. It first signed 5 s after the kill, and the rounds then ran at 3 to 9 a second for 20 s. That is the known miss of a needed validator that lags.

**Seeds.** Of 30,400 new ones at `b9f098ec`, two failed, and each showed a bug: [73001854](bugs/new-demand-released-older-units.md) and [73025644](bugs/claimed-object-after-a-failed-request.md).

### The last runs

New hosts, which lost at most 0.2 cores and were faster than the earlier ones: the median without a fault was 322 ms instead of 382. The build is `4d435bb1`. Only a metric and the probe of an object store have changed since.

| Scenario | p50 | p99 | Window | Settled | Refused | Orders | Note |
|---|---|---|---|---|---|---|---|
| Mixed lies, then a power loss of all | 1,117 | | **20,623** | | 104 | 43 | No violation. The p99 was under 3 s from 18 s after the power had returned, and stayed there. Generator lag 220 ms, 188 of it in the library |
| T3, killed | 564 | | 808 | 758 | 0 | 43 | |
| T7, 49 mixed liars | 1,593 | | **11,903** | 11,055 | 502 | 101 | Heap **1,136 MiB.** The onset gave 8 s, and the second stall the worst window |
| T2, `global` | 734 | 916 | 929 | | 0 | 64 | |
| T3, `global` | 1,356 | | 2,307 | 1,818 | 0 | 43 | |
| Mixed lies, `global` | 1,846 | | **5,811** | 2,601 | 7 | 43 | |

**The second stall remains among 150 validators.** It began 97 rounds after the onset, which is when a staged payload without a confirmation expires, while an honest validator lagged with 130 MB of pending units.
Nine rounds then took 1 s each, 0.9 s of it waiting for linkable parents, with half-idle hosts. That is the pace of the vote on a needed unit, not the 1.5 s of [the fixed wait](bugs/rounds-waited-for-unlinkable-units.md).
The cause is not established, and no fix was tried. It may also explain the stall of the first run with a power loss; the second had none, but on faster hosts.

| Build | Seeds | Failures | Planted bugs |
|---|---|---|---|
| `4d435bb1` | 30,030 | Seven from the simulator's damage to a row without content, and [83022092](bugs/missing-object-hid-a-read-outage.md) | All 47 caught |
| `96818dde`, the final product code | 29,520 | None | |

Two further batches of 410 seeds have no result. Their JVMs (Temurin 25) crashed in the optimizing compiler, in `PhiNode::Ideal`, on `SimulatedApplication.submitPayload` and `submitPayloadAsync`. Those call the Java gateway, so an application might meet the crash too.

### The promise check with its latency rules

`96818dde`, seeds 9101 to 9103, one part at a time on each of twelve eight-core guests. Ten validators saturate such a guest: the load average reached 28. **14 of the 48 runs failed.** None showed a conflicting order, a lost receipt or a wrong entry.

| Part | Failed | Rule |
|---|---|---|
| `disks` | 3 | `no_refusal`: 18 to 38 refusals in the first seconds after the power loss |
| `denial` | 3 | `member_latency`, and twice `window_latency`, with up to 2.3% late |
| `smoke` | 2 | About 1% late, in a run with a power loss |
| `random` | 2 | `member_latency`. The other run, with ten validators and a flood, had 17% late, and **1.55 GiB** of heap after a collection |
| `batches`, `lies`, `forks` | 1 each | 1.2%, 4.7% and 29% late |
| `epochs` | 1 | The added validator could not start, because a port was in use on its host. So it lacked the order |

Those 14 were repeated once on an otherwise idle machine with 32 cores, two parts at a time. **Seven failed again:** `disks` with 3, 30 and 43 refusals, `denial` with up to 2% late in all three, and `smoke` once.
So those misses are the product's. Their causes were not examined, and release 0.4.0 was not run.

An independent record of every kind of client passed on one machine at `96818dde`: 15,521 entries and 99 rules, under power loss, damaged disks, and faults of HSMs, object storage and Kafka. It judges latency only outside its faults.
