# JVM settings of a validator

**Problem.** In the baseline G1 paused about once a second for 24 ms, promoted 25 MB/s, and left 2.3 GB in the heap after a
collection. Payloads stay reachable for a few seconds, in the DAG and the block cache. A 25 ms pause target made G1 shrink the
young generation until all of them were promoted, which is the opposite of what the target was meant to do.

**Method.** One run of 64 hosts at about 81,000/s, with four settings side by side, spread evenly over the sites. Medians over
each group of 12 to 18 hosts. Hosts differ by up to a factor of 2, so CPU differences under about 5% mean nothing.

| Setting | Process CPU, cores | Pauses per second | Mean pause | Promoted | Heap after collection (one host) |
|---|---|---|---|---|---|
| G1, 25 ms target, `-Xms256m` | 1.96 | 1.24 | 21 ms | 36 MB/s | 2,108 MB |
| **G1, `NewRatio=1`, `-Xms1600m`, huge pages, compact headers** | 1.90 | 0.26 | 42 ms | 0.2 MB/s | 314 MB |
| Parallel, the same | 1.84 | 0.16 | 34 ms | 0.3 MB/s | 347 MB |
| ZGC, compact headers | 1.96 | | under 1 ms | | 856 MB |

The four changes of the second row were not measured one by one.

G1 with a fixed young generation was kept. Parallel is as good, but its old collection stops everything for a time that grows
with the heap. ZGC has no pauses and may be the better choice on larger hosts; it cost the consensus thread 20% more. A pause
on one validator delays only that validator's own gateways, since a round needs 43 of 64.

**A wrong guess.** A large initial heap looked free. On these hosts the first use of a page costs about 5 s per GB: a load
generator with ZGC and `-Xms4g` spent 20 s before it connected a gateway. So validators do not pre-touch their heap, and
`-Xms` is no larger than the young generation needs.

## Survivor regions

**Problem.** At 128,000/s the heap after a collection rose from 360 to 600 MB every two minutes, and reached 3.2 GB on validators that
lagged. The suspect was payloads kept for `gc_depth` rounds. That was wrong: the DAG releases them at execution, and on the four worst
validators of two runs the full heap fell seven times, in one step, to 456 to 521 MB (full collections, presumably; there was no GC log). The rest was garbage. The survivor regions held 100 MB, less than
the caches and the units in flight, so G1 promoted the excess at every collection.

**Method.** The shared machine could not sustain 128,000/s, so a model stood in: 120 MB of permanent objects, a queue of payloads of
a fixed size and about 580 MB/s of allocation, for 24 s on 2 vCPUs. One run each; the highest heap after a collection, in MB.

| Options | Live heap 260 MB | Live heap 500 MB |
|---|---|---|
| Before | 653 and rising | 1,369 |
| `G1MixedGCCountTarget=1` | 711 and rising | 1,117 |
| **`SurvivorRatio=2`, `MaxTenuringThreshold=4`** | 261 | 950 once, then 607 |
| All three and `TargetSurvivorRatio=90` | 261 | 692 |

With the chosen options nothing is promoted in a steady state, so the heap after a collection is close to the live heap. On 64
hosts at 128,000/s, the median validator's highest figure fell from 595 to 196 MB, and the worst was 866 MB.

**Not enough in overload.** At three times capacity, three slow validators of 64 that lagged still reached 2.3 to 3.2 GB. Two of them then fell
in one step to 334 and 347 MB; the third stayed near 2 GB, and whether that was garbage is unknown. A validator therefore now runs a full
collection when more than 1 GiB remains after a young one. That is the pause which G1 would reach anyway, without first touching 2 GB of
new pages, and it makes the figure exact where the bound is inconclusive. That collection was [later deleted](entry-runs.md#the-forced-collection). Larger regions, so that 2 MiB replies are not humongous, came [later](flooding.md#the-onset).

## Compiling without uncommon traps

At a fault's onset the optimizing compiler uses about as much CPU time as any other thread, presumably after deoptimizations.
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0` was expected to prevent that. In alternating runs of `scaled/mixed-lies.json`,
p99 was 1,191, 1,058 and 910 ms without the options and 1,050, 1,061 and 1,002 ms with them. They were dropped.

## The heap in a container

**Problem.** `-Xms1600m -Xmx3g` ignored a container's memory limit, and a user's `-Xmx640m` was below the initial size, so the JVM
did not start.

Computing sizes in the launcher would have needed the control group's files and the user's options parsed twice, in shell and in Java.
Instead no size is absolute: the JVM takes half of the memory, and `ErgoHeapSizeLimit` caps only a size that it chose itself. No option
sets the initial heap as a fraction of the maximum, so the whole heap is committed, without being touched. `NewRatio=3` and an occupancy
threshold of 16% give about the earlier young generation and threshold at 3 GiB. The young generation no longer grows under pressure.

## The compiler's priority

At a fault's onset about 50 methods are deoptimized at once, and their recompilation competes with consensus. The compiler threads now
run at nice 19. A prototype run on hosts made 14 blocks a second instead of 11, but together with changes to consensus. By itself, with
four validators and one withholding, the onset's worst second had a p99 of 503, 510 and 491 ms against 515, 511 and 533 ms, and the cold
start was slower ([figures](startup.md#profiles-from-load-and-faults)). `-XX:ThreadPriorityPolicy=0` restores the normal priority.

Nice 19 for both compilers was [later replaced](startup.md#a-cold-cluster) by `SCHED_IDLE` for the optimizing one, which
`-Dnauset.idleScheduling=false` turns off.

The JVM warns every user but root about the policy. `-Xlog:disable` does not affect that line; `-XX:-PrintWarnings` does. The policy
also sets other threads' priorities, which as root would undo the training run's `nice`, so that run and the lab's own processes turn
it off.

## Page faults in a pause

**Problem.** On 64 hosts at 40,000/s, a validator's mean pause was 36 to 79 ms and its longest 130 to 300 ms. With 21 validators down,
every round waits for the slowest host. The guess was that too much survived. But in a 252 ms pause on one machine, the collector's
threads used 80 ms of user time and 240 ms of system time: they copied into pages that had never been used.

**Decision.** `HeapPreToucher` keeps 1/24 of the heap resident ahead of the old regions, and as much ahead of the survivor regions. It
starts after the validator has, and costs 256 MiB of resident memory and, in one measurement, 1.5 s of CPU time. From 25 s on it keeps
1/6 of the heap ahead of the old regions, for the onset of lies at 150 validators; that gain has not been measured by itself.

**Method.** Four validators at 20,000/s with 600 gateways, each JVM sized for four processors but not pinned, on 32 vCPUs with a load
average of 60 to 110. Means over the first two young collections under load, one figure per run. Only the system time is reliable.

| | System time per pause, ms | Pause, ms |
|---|---|---|
| Before | 62, 26, 44 | 109, 28, 67 |
| **Touching ahead** | 2, 4, 4 | 28, 77, 28 |

Other options ran side by side on one validator each, in one run, without touching ahead:

| Option | System time of successive pauses, ms | User time | Result |
|---|---|---|---|
| None | 240, 10, 0, 0, 20 | 80, 40, 30, 40, 30 | |
| `AlwaysPreTouch` | 0, 0, 0, 0 | 150, 60, 30, 40 | Rejected: at 5 s per GB it would delay a start on a fresh host by 15 s |
| `MaxTenuringThreshold=1` | 110, 10, 0, 10 | 30, 30, 20, 20 | Rejected: under faults it would promote 35 to 45 MB per collection (below) |
| Parallel collector | 270, 390, 60, 0, 140, 270, 110, 0, 0 | 0 to 70 | Rejected: it collected twice as often, and kept using new pages |

**What remains.** One later run on 64 hosts with mixed lies; medians over the 43 honest validators.

| Collection | Pause, ms | User, system time, ms | Survivors of age 1, 2, 3, 4, MB |
|---|---|---|---|
| 2nd | 63 | 130, 40 | 41, 24 |
| 4th | 56 | 140, 10 | 37, 5, 6, 22 |
| 6th, before the faults | 31 | 80, 0 | 36, 3, 1, 3 |
| 10th, under faults | 34 | 90, 0 | 71, 35, 35, 29 |

Four times the bytes took about the same time, so the number of objects matters and the payloads do not. The first five pauses are long
because they copy the objects of the start and of the connections. Class histograms showed no dominant source; the DAG holds only 6,600
units. In about half of the collections, native code had pinned a region, which G1 then counts as old. A larger young generation and
fewer collector threads were not measured. [Less allocation](allocation.md) makes pauses rarer.
