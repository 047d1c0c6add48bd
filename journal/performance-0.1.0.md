# Performance of release 0.1.0

The figures that release 0.1.0 published. Its runs pooled up to 1,500 gateways in one process, which flatters failover.

## Method

Each validator has its own virtual host with 4 vCPUs and 16 GiB; the speed of these hosts varies by a factor of two. One host per
site generates the load. The network adds the round trips of `atlantic` (six sites, up to 143 ms) or `global` (eight sites, up to
328 ms) and no jitter. Its MTU is 60,000 bytes; expect more host CPU at 1,500. Signatures, TLS and fsync are on, settings are the
defaults, and the AOT cache exists.

The standard load is 40,000 instructions per second of 300 bytes, each signed, from 9,000 gateways (Zipf 1.0). Latency runs
from the scheduled send to the verified receipt. Unless its row says otherwise, a row is one run of 64 validators on `atlantic`,
after 20 to 35 s of warm-up. The scenarios are in `scenarios/targets`, with longer durations in some cases;
[cluster runs](../docs/testing.md#cluster-runs) gives the commands. The commits are `c33ed7f` to `9581ac1`, which differ by small fixes.
They precede today's failover, backlog reports, budget floor, fork alerts, catch-up and heap regions, which are measured only [on one machine](#scaled-scenarios).
No run showed conflicting orders or a lost receipt. Bold figures miss their target.

## Without faults

120 s each. The runs of 64 validators at the standard load are the first 120 s of longer runs with faults.

| Load | p50, p99 (ms) | Target p99 | Refused | Cores per validator |
|---|---|---|---|---|
| Standard, three runs | 317, 425; 315, 454; 321, 480 | 550 | 0 | 1.3 |
| Standard, `global` | 685, 925 | 1,100 | 0 | 1.1 |
| Standard, 150 validators | 453, 627 | 1,000 | 0 | 1.6 |
| 128,000/s, three runs | 422, 632; 480, 755; 468, 765 | 3,000 | 0 | 2.1 |
| 200,000/s on 8-vCPU hosts, 60 s, no AOT cache | 377, 515 | 3,000 | 0 | 3.2 |

In two further runs, validators started 10 s or more after the load, so the warm-up was cut short. One at the standard load had a
p99 of **558** ms and 40 refusals. One at 128,000/s had 785 ms and 15,690 refusals, and only 51 of its orders were checked.

| 510,000/s offered, 40 s after 60 s of warm-up | Run 1 | Run 2, with the final client | Target |
|---|---|---|---|
| Finalized per second; the rest is refused explicitly | 137,000 | 176,000 | 90% of capacity |
| Refused of the 32 members within their share | **1.0%** | **0.9%** | None |
| Those members with a p99 above 3 s | **8** | **1** | None |
| Largest heap after a collection | **3.2 GB** | 826 MB | 1 GiB |

At saturation the fastest 43 validators set the pace, and the slowest hosts fall behind. Their gateways must use other validators.
Run 1 checked 63 of the 64 orders.

## Faults

Standard load and 21 faulty validators. Each p99 includes the fault's onset, so a shorter run gives a higher figure. "Settled" is the
lab's `settled_p99_ms`, which leaves the onset out.

| Crashes and partitions | Seconds | p99 (ms) | Target (ms) | Refused |
|---|---|---|---|---|
| The best-connected killed | 63 | At most 757 in each second from the tenth on; **2,167** in the worst 10 s | 750; 2,000 | 0 |
| The same, then 1% packet loss | 47 | At most 1,438 in each second | 3,000 | 0 |
| The best-connected killed, `global` | 45 | **1,585** settled; 2,833 in the worst 10 s | 1,400; 3,000 | **3,283** |
| All European validators cut off | 25 | 1,232; 1,739 in the worst 10 s | 3,000 | 0 |

These rows use the client of `9581ac1`; an [earlier one](flooding.md#result-and-cost-at-64-validators) refused 5,501
instructions in the first two.

The target for lies is 1,500 ms on `atlantic` and 3,000 ms on `global`, also for the worst member.

| Lie | Seconds | p99 (ms) | Settled | Worst member | Refused |
|---|---|---|---|---|---|
| `false_response` | 30 | 429 | 431 | 483 | 0 |
| `split_votes` | 30 | 545 | 499 | 629 | 0 |
| `bad_shares` | 30 | 687 | 463 | 768 | 0 |
| `forge` | 30 | 776 | 676 | 1,322 | 0 |
| `withhold` | 30 | **1,560** | **1,670** | **3,921** | 0 |
| `censor`, 5 s after `withhold` | 30 | **2,453** | 437 | **3,913** | **885** |
| `flood` | 60 | **1,881** | 1,292 | **3,511** | **1,361** |
| `fork`, 10,000 units each | 40 | **2,747** | 774 | **4,287** | **6,937** |
| `fork` by one validator | 15 | 778 | 444 | 1,289 | 0 |
| `fork_bomb` (commit `44aa1fe`) | 35 | **1,566** | 693 | Not computed | 0 |
| Mixed | 120 | **1,637** | 670 | **3,371** | 0 |
| Mixed, `global` | 60 | **3,169** | 1,223 | **5,055** | **10,378** |
| 49 of 150 validators: all lies, crashes and wiped disks | 35 | **5,283** | 722 | **9,279** | **89,550** |

Most misses arise in the first seconds. Simultaneous forks slow all rounds for about 2 s, and the gateways of a muted or censoring
validator then have to move. A flood keeps the hosts at 3.4 of 4 cores. Single lies have not been run on `global` hosts, but are
[simulated](../docs/testing.md#simulation). The [promise check](../docs/testing.md#promise-check) covers overlapping faults and power loss.

| Restart under the standard load | Result | Target |
|---|---|---|
| After 10 minutes: votes again | 6.7 s | 10 s |
| After 10 minutes: holds the whole history | 124 s | 180 s |
| Cluster p99 while it is down, and during its catch-up | 418 and 417 ms | +20% |
| With an empty disk: votes again | 6.3 s | |

## Uneven traffic

Each link is limited to 1 Gbit/s. The standard load's busiest gateway sends about 4,100 instructions per second.

| Added to or changed in the standard load | p99 (ms) | Refused |
|---|---|---|
| One member sends 40% | 914 | 0 |
| 1,000/s with payloads of 0 to 32 KiB, for 15 s | 716 | 0 |
| 800/s of 32,000 bytes from 8 gateways, for 2 s | 2,623 | 124 |
| 40,000/s of 500 bytes from 4 gateways, for 2 s | 3,689 | 31,710 |
| 3,000/s of 32 KiB, for 1 s | 3,045 | 2,342 |
| All 9,000 gateways restart; they reconnect within 2.8 s | 2,165 over 20 s | 0 |
| The same while one member sends 40%; within 2.2 s | 1,868 over 20 s | 10,573 |

## One machine

Everything shares 32 vCPUs, with emulated `atlantic` links: `./nauset-lab run` on the files in `scenarios/one-machine`. The history
check passed in each run. The first two rows ran alternately; the baseline needed today's `ResultFiles.java` to collect its results.

| Validators, load | Commit | p99 of each run (ms) | Target (ms) | Refused | Cores per validator |
|---|---|---|---|---|---|
| 16, 20,000/s | Baseline `44d2dfe` | **974, 2,175, 1,109** | 650 | 51, 1,344, 340 | 1.1 to 1.2 |
| 16, 20,000/s | `e459173` | 360, 363, 448 | 650 | 0 | 0.8 |
| 16, 20,000/s | `1f3f36a` | 381, 382, 363 | 650 | 0 | 0.8 to 0.9 |
| 16, 40,000/s | `e459173` | 415 | 3,000 | 0 | 1.2 |
| 64, 4,000/s | `e459173` | 1,359, 1,343, 1,162 | 1,500 | 0 | 0.4 |

The last row saturates the machine and needs its 70 s of warm-up. For it the lab selects
[other JVM options](one-machine-runs.md); with the defaults, one run had 1,419 ms.

Four validators at 2,000/s ran for an hour (`c73bb63`) on 5 vCPUs of a busy machine, with a p99 of 359 ms. In every 10 minutes
each heap after a collection stayed below 100 MB; after the first 10, each had at most 233 open files. The cold start outlasted the
warm-up: the first 27 s had p99 up to **9.6 s** and **2,462** refusals.

### Scaled scenarios

`scenarios/scaled` imitates the missed targets with 10 to 16 validators. Each ran three times, alternately with `0f3311a`, which is
the code of the last runs on many hosts. The history check passed in each run. These runs do not show that a target is met.

| Scenario, commit | Figure | `0f3311a` | That commit |
|---|---|---|---|
| `kill-global`, `1291c44` | Settled p99 (ms) | 1,323, 1,248, 1,207 | 1,149, 1,147, 1,175 |
| | Worst 10 s (ms) | 3,311, 3,319, 3,307 | 2,199, 2,325, 2,307 |
| | Refused | 939, 814, 787 | 0, 0, 1 |
| `overload-slow-validators`, `1291c44` | Light members: refused | 7,693, 7,265, 7,315 | 0, 0, 0 |
| | Light members: worst p99 (ms) | 10,367, 10,447, 10,287 | 2,759, 2,667, 2,709 |
| | Finalized per second | 24,650, 25,087, 24,580 | 24,760, 24,119, 23,678 |
| `fork`, `3c90f9c` | p99 (ms) | 1,642, 1,165, 1,348 | 1,049, 1,091, 1,078 |

[`flood`, `mixed-lies`](flooding.md#the-onset) and [`outage`](load-balancing.md#wrong-guesses) showed no clear change.

The next scenarios ran in the same way, alternately with `500b01e`. The host was busy during that commit's first run of the last two.

| Scenario, commit | Figure | `500b01e` | That commit |
|---|---|---|---|
| `withhold-pauses-censor`, `71589cf` | p99 (ms) | 3,475, 2,807, 3,603 | 1,177, 1,148, 1,145 |
| | Worst member (ms) | 5,535, 6,355, 5,667 | 1,400, 1,447, 1,378 |
| `slow-rounds-global`, `ba9e68a` | p99 (ms) | 15,807, 9,999, 12,495 | 6,059, 5,911, 5,351 |
| | Refused | 40,201, 18,758, 13,700 | 5,396, 3,049, 3,058 |
| `censor-during-stall`, `ba9e68a` | p99 (ms) | 3,335, 2,207, 2,147 | 2,036, 2,201, 2,145 |

## Reading and submitting

Four validators with 10.24 million entries, on one machine that was busy with other work. [Storage](../docs/storage.md) describes
`ClientBenchmark`.

| Path | Result |
|---|---|
| Library reader from position 0 | 440,000 to 553,000 entries/s |
| `nauset tail --from 0` | 286,000 to 342,000 entries/s |
| Receipt lookup, with its TLS handshake | p50 20 to 32 ms; p99 34 to 247 ms warm, 48 to 726 ms cold |
| `nauset validator run` until active | 1.5 to 2.0 s; 2.8 to 3.0 s without the AOT cache |
| `nauset submit`: one line; 100,000 lines | 1.9 to 2.8 s; 8.2 to 10.7 s |

## Sizing

Medians over the validators. Sixteen validators need about as much CPU each as 64; see [one machine](#one-machine).

| Per validator | 64 at 40,000/s | 64 at 128,000/s | 150 at 40,000/s |
|---|---|---|---|
| Process CPU; with the kernel's networking | 1.3; 2.1 cores | 2.1; 3.1 cores | 1.6; 2.8 cores |
| Received from peers | 17 MB/s | 46 MB/s | 21 MB/s |
| Sent to peers: median, busiest validator | 16, 29 MB/s | 47, 88 MB/s | 19, 64 MB/s |
| Heap after a collection, highest | 320 MB | 233 to 866 MB, by run | 867 MB |

- Use 4 cores, 16 GiB and a disk that syncs within 5 ms. The heap figures include promoted garbage, so they are upper bounds.
- A validator sends its own gateways' instructions to every peer, so size its uplink by its member's rate times the validator
  count.
- One validator carries `max_unit_bytes` per round, about 400 instructions of 300 bytes. A larger limit leaves more room in slow
  rounds, but [lets flooding validators slow the cluster more](flooding.md).
- Every validator stores the whole log, which grows at about the rate received from peers: 1.5 TB a day at the standard load.
  Set [retention](../docs/storage.md) accordingly. Opening a day of log takes 1.4 to 3.2 s, and that grows linearly.
- A cluster that starts cold under full load compiles its code first. It may refuse instructions for up to 12 s at the standard
  load, and 26 s at 128,000/s.

