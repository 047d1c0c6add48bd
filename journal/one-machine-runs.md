# 64 validators on one machine

**Problem.** 64 validators at 4,000 instructions/s on 32 cores had a p99 of 1,980 ms against a target of 1,500 ms. The machine was
saturated, and the emulator of the peer links was late by 37 ms at p50.

**Decision.** When validators outnumber the processors, the lab starts them with the serial collector and a cheaper optimizing
compiler (`JvmSizing`). Their priority and their configuration stay the default.

**Method.** `scripts/profile-lab-run` on `scenarios/one-machine/64-validators-4000.json` with a shorter warm-up, on otherwise idle
virtual machines with 32 AMD EPYC vCPUs. 16 to 20 s were measured. A row is one run unless it lists several, so differences under
about 20% mean little. No run had a violation.

## Where the CPU goes

Cores over all processes, user and system time, after 60 s of warm-up.

| Threads | Default JVM options | Chosen options |
|---|---|---|
| Peer event loops: TLS, unit signatures, hashes | 6.0 | 6.8 |
| Consensus | 5.0 | 5.9 |
| JIT compilers of the validators | 4.7 | 1.3 |
| Gateway signatures | 3.1 | 3.2 |
| Beacon, checkpoints, Merkle trees | 3.1 | 3.1 |
| Client event loops | 1.2 | 1.5 |
| Storage | 0.7 | 0.8 |
| Garbage collection | 0.4 | 0.4 |
| Link emulators | 1.8 | 1.8 |
| Load shards | 1.5 | 1.4 |

After 30 s of warm-up the default compilers still used 9 to 11 cores. Rounds slow down until the CPU suffices, to 4 to 7 per second
instead of 19, so any saving becomes a shorter round. The largest remaining cost is per unit: 4,032 deliveries in each round. A
sampled profile of 32 validators with only the first compiler was flat; apart from SHA-256, no Java method had 1%.

## Compiler and collector

These runs had niceness 10, which was later dropped; compare them only with one another.

| Warm-up | Options | p50, p99 (ms) | Cores of the optimizing compiler |
|---|---|---|---|
| 30 s, no AOT cache | Default | 3,409, 15,879; 1,603, 3,459; 1,434, 2,813 | 8 to 10 |
| | Only the first compiler | 2,345, 6,015; 2,109, 5,495; 2,029, 4,871 | 0 |
| 40 s | Default | 1,316, 2,599 | 7.1 |
| | Serial collector; also in all following rows | 1,528, 3,717 | 10.2 |
| | Inlining depth 5, fewer loop optimizations | 1,143, 2,321 | 1.8 |
| | The same, only for consensus, protocol, `java.util`, method handles and SHA-256 | 1,233, 2,617 | 1.0 |
| | The optimizing compiler only for SHA-256 | 1,336, 2,709 | 0 |
| | **Inlining depth 2, fewer loop optimizations, thresholds three times higher** | 986, 1,877 | 1.2 |
| 60 s | The same | 946, 1,842 | 1.2 |
| | The same with G1 | 1,014, 2,153 | 1.3 |
| | The same with the AOT cache mapped at one address, so that all JVMs share its pages | 970, 2,261 | 0.9 |

The first compiler alone has no SHA-256 intrinsic, and its code cost as much as the compilation that it saved. The serial collector
showed no gain by itself; it is kept because the best runs used it.

## Scheduling

60 s of warm-up.

| JVM options | Validators' scheduling | p50, p99 (ms) | Lateness of the peer links: p50, p99 (ms) |
|---|---|---|---|
| Chosen | Niceness 10 (commit `1e9d3d7`) | 946, 1,842 | 0.6, 5.5 |
| Chosen | Niceness 10, `SCHED_BATCH` | 939, 1,992 | 0.6, 5.5 |
| Chosen | Niceness 10, 16 validators pinned to each 8 vCPUs | 831, 1,506 | 0.4, 4.3 |
| Chosen | Pinned only | 807, 1,237 | 6, 116 |
| **Chosen** | **Default** | 780, 1,219; 878, 1,294 | 14, 126; 16, 134 |
| Default | Default | 879, 1,419 | 25, 193 |

**A wrong guess.** The late emulator looked like the cause, and a lower priority for the validators did make it punctual. But p99
rose by half. The cause was not isolated; the validators' threads probably wait longer after each wake-up. Lateness only adds delay,
so the reported latencies are no better than the emulated network allows.

The last row shows that most of the gain since the 1,980 ms came from elsewhere: the AOT cache, other changes to the validator, or a
quieter machine. The options gain about 10% after 60 s of warm-up.

## Reconnecting all gateways

2,100 gateways and 7 validators on 8 saturated cores needed 19 and 20 s to reconnect, with a p99 of 12 to 17 s. The client listener
then accepted one connection per event loop iteration. After that was fixed, 9,000 gateways and 16 validators on 32 cores, at
10,000/s with 40% at one member, reconnected in 2.7 s at the median and 4.3 s at most. 1,971 instructions were refused meanwhile, and
10 s later the p99 was 356 ms. The two setups differ, so they do not measure the fix.

## Final runs

The unchanged files of `scenarios/one-machine`, on the same type of machine. The baseline and `e459173` ran in turn. Every order was
checked, and no run had a violation or an unfinished instruction.

| Validators, rate | Commit | p50, p99 (ms) of each run | Refused | Cores per validator |
|---|---|---|---|---|
| 16, 20,000/s | `44d2dfe` | 441, 974; 434, 2,175; 357, 1,109 | 51; 1,344; 340 | 1.23; 1.15; 1.12 |
| 16, 20,000/s | `e459173` | 285, 360; 283, 363; 285, 448 | 0 | 0.83; 0.83; 0.78 |
| 16, 20,000/s | `6c93fd3`, the same Java code | 294, 419; 286, 380; 285, 370; 280, 359 | 0 | 1.00; 0.93; 0.86; 0.84 |
| 16, 40,000/s | `e459173` | 311, 415 | 0 | 1.16 |
| 64, 4,000/s | `e459173` | 922, 1,359; 870, 1,343; 816, 1,162 | 0 | 0.39; 0.40; 0.40 |

The runs of `6c93fd3` alternated with four of the unmodified baseline, which all failed after the load, when its lab listed result
files that were being renamed. So the baseline above has today's `ResultFiles.java` and no other change. During its first run the
hypervisor withheld about 5% of the CPU time. Each commit used its own load generator, and only the later ones have an AOT cache.

## Independent gateways

With the new client, 64 validators had a p99 of 4,175 ms. At 4,000/s the median gateway sends once in 10 s, so it kept its initial timeout of
920 ms, below this cluster's latency, and most of its instructions started a search. In the gateway model with rounds of 170 ms, an initial
timeout of 1,520 ms cut the requests per instruction from 2.3 to 0.94, and the duplicates from 26% to none.

A real run with that change gave 1,514 ms. The run without it collapsed, but it also waited 1,660 s for the hypervisor, so the pair
proves little. At `73ce150`, two runs gave 3,233 and 1,366 ms. In the profiled run, the 63,000 connections took about 45 s of the warm-up, and
afterwards the validators used these cores: consensus 5.8, peer loops 4.9, signatures 3.2, checkpoints 2.9, client loops 2.6 (1.5 with 0.1.0),
compilers 2.0 and the history thread 0.9. None of that fixed cost has been reduced.

16 validators at 40,000/s still collapse in some runs: one of two at `6cab99e`, and the only run at `73ce150`. The cause has not been profiled.
