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
