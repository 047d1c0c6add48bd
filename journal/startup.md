# Restart time

**Problem.** On 64 hosts a validator that had been down for 10 minutes voted 11.2 s after its start; the target is 10 s. Its log
gave 3.4 s for a start with an empty log, 3.9 s more for the replay, 0.7 s to open the ports and 3.1 s to catch up. It had used
26 s of CPU time by then. In a local profile, more than half of the CPU time of a start was the JIT compiler's.

The replay computes for only about 0.6 s locally, but it allocated so much that the process touched 820 MB. The open segment was
read three times, each record into a new array: to find its end, to build its index and to replay its units. On those hosts the
first use of a page costs about 5 s per GB (`jvm-settings.md`), which would explain the rest.

**Method.** Time from `exec` to open ports, on 4 pinned vCPUs of a machine with a load average of about 55, three alternating
runs. Both logs have 9,000 gateways. One is a 4-validator log with a full open segment, the other a 64-validator log at 2,000/s.

| | Full segment, s | Peak resident, MB | 64 validators, s | CPU time, s |
|---|---|---|---|---|
| Before | 4.0, 4.7, 5.1 | 805 to 822 | 5.4, 3.0, 3.7 | 8.6 to 12.1 |
| The four code changes | 3.2, 2.6, 2.6 | 404 to 417 | 3.7, 2.6, 3.0 | 7.8 to 10.3 |
| Those and the AOT cache | 2.0, 2.2, 2.2 | 402 | 2.1, 1.6, 2.1 | 5.1 to 6.5 |

The code changes were not timed one by one. In the profile before them they accounted for:

| Change | Cost before |
|---|---|
| Scans reuse one buffer | 0.12 s and up to 256 MB |
| The open segment's index is built after the validator votes | 0.25 s and over 128 MB |
| picocli inspects only the named command | 0.26 s |
| Native libraries load on other threads | 0.3 s |

On 22 hosts, after 30 s of downtime, this build logged its replay as complete after 3.2 s and voted after 7.6 s.

## The AOT cache

| Option | Verdict |
|---|---|
| `-XX:+AutoCreateSharedArchive` | Not tried. It writes the archive at a normal exit, which a killed validator never has, and holds no method profiles. |
| A cache in the release archive | Not tried. A cache is valid for one JDK build, and the operator supplies the JDK. |
| **A training run on the installed machine** | 25 to 35 s and about 65 s of CPU time, once per build; 80 MB |

The file name is a fingerprint of the JDK and the jars, so a stale cache is never even opened. A cache with altered bytes, a truncated
cache and ZGC each gave a normal start without it. The JVM does not cache classes from signed jars, so ACCP and BouncyCastle still load
the slow way, now beside the parsing of the genesis file. `-XX:-AOTReplayTraining` and `-XX:CICompilerCount=2` gained nothing in two
noisy runs each.

**A hope that failed.** The method profiles were meant to end refusals in a cold cluster. With the cache, 22 cold hosts at 40,000/s still
refused 7,700 instructions in their first 5 s, and p99 was below 1 s from the fourth second on. There is no run of that cluster without
the cache. Of three earlier 64-host runs at this rate, two refused nothing in their warm-up.

## The catch-up

In the 22-host run, 4.1 s passed between the snapshot and the first vote. Each time the lag fell to 24 blocks, the validator began to
decide those heights itself. It had missed their attestations, so it had to check their signatures. That backlog stops unit creation, and a
downloaded block waits for a local one of its height. It now neither decides nor attests below the height that the catch-up is
downloading, as long as blocks keep arriving. A first version applied this to downloads after a stall too, and failed the test in which a
validator learns many rounds at once. The cause is inferred from the samples, and the gain has not been measured by itself.

Connecting to peers during the replay was not built. The first snapshot arrived 0.3 to 0.5 s after the ports opened, which bounds the gain.

## The p99 that did not rise

The run was reported as raising p99 from 404 to 496 ms during the catch-up. That was a misreading of its phases. The 496 ms belong to the
10 minutes of downtime, and come from a slow period in their middle; the catch-up had 435 ms, like the seconds before the restart. Backfill
needed no change.

## A long log

Opening reads one table per segment. With 12,000 synthetic tables of 150 blocks, a day of the standard load, it took 3.1, 2.6 and 3.5 s.
Adding runs of consecutive blocks to the catalog at once made that 1.8, 1.4 and 1.6 s, and 3.2 s with an empty page cache. It is still linear
in the log's size; a stored catalog would remove that, and was not built.

## Profiles from load and faults

**Problem.** A cold cluster refused work for 10 to 25 s at high load. The training run had four validators, equal gateways, one payload
size and bursts with pauses, and its gateways avoided the stopped validator. So the profiles lacked failover, fetching and recovery.

The run now has seven validators, continuous Zipf traffic, batches, a burst, a live reader, a restart and a lost disk. Two validators
have no link to each other, which exercises the code for withheld units without fault injection in the release. Forks are not trained.

**Method.** Four cold validators on 16 vCPUs of an otherwise idle machine, `atlantic`, 400 gateways, 10,000/s for 20 s with no warm-up,
one validator withholding from 14 s on. Three alternating runs; the two compiler priorities ran side by side. Nothing was refused.

| Training | Compiler's nice value | p99, ms | p99 of the first second, ms | Cores per validator |
|---|---|---|---|---|
| Before | 0 | 632, 522, 543 | 796, 647, 728 | 1.31, 1.20, 1.14 |
| Before | 19 | 635, 724, 570 | 1,036, 910, 867 | 1.32, 1.24, 1.17 |
| Now | 0 | 499, 462, 503 | 669, 614, 667 | 1.09, 1.12, 1.05 |
| **Now** | **19** | 491, 634, 528 | 576, 835, 653 | 1.19, 1.21, 1.12 |

The profiles take about a tenth off p99 and 6% off the CPU time. Half of a cold validator's 30 s of CPU time is still outside its thread
pools, presumably in the compiler: JDK 25 caches profiles, not code. The training took 36 s and 147 s of CPU time on a busy machine.

**Options that failed.** Seven cold validators and their load shared 8 vCPUs, at 14,000/s for 16 s. That was meant to be a tight fit,
and was a sevenfold overload, so it shows only how each option behaves with no idle CPU.

| Options, with the earlier training | Finalized per second |
|---|---|
| Compiler at nice 0 | 2,294, 2,226, 1,225 |
| At nice 19 | 1,859, 2,517, 2,268 |
| Nice 0, no profiles (`-XX:-AOTReplayTraining`) | 1,713, 1,283, 1,030 |
| Nice 0, `-XX:+AOTCompileEagerly` | 2,465, 1,376, 1,356 |
| The same with `-XX:+SkipTier2IfPossible` | 1,534, 1,743, 1,303 |
| Nice 0, `Tier0ProfileDelayFactor` and `Tier2ProfileDelayFactor` of 1 | 1,630, 1,464, 1,299 |
| The same with `-XX:+AOTCompileEagerly` | 1,825, 1,686, 1,622 |
| Nice 19, `-XX:+AOTCompileEagerly` | **100, 134, 105** |

Nice 19 alone was expected to starve the compiler and keep the cluster interpreted; it did not. With eager compilation it collapses.

## A cold cluster

**Problem.** On 64 hosts under the standard load, a cold start had a window of 5.6 s from the first quorum, and a power loss a p99 of 4.0 s
from 5 s after it. Both refused instructions. The median was fine: about 1% of the load got its first receipt 7 s after the quorum.

**Causes.** A cold validator finished 25 to 150 handshakes per second, and needed 140 for its share of the gateways. But it had 500 to
set up within seconds, and each of a handshake's steps queued behind all others. Meanwhile the first compiler, which needs about 4 s of CPU
time, ran at nice 19, and the optimizing compiler took 0.7 cores at the same nice value while every other thread waited.

One run each on 64 hosts. The window counts from the start of the second in which a quorum voted, so it includes up to 1 s of
instructions from before. Runs of the first build gave 5.6 and 7.6 s.

| Change | Cold start: window (s) | Power loss: p99 (s) |
|---|---|---|
| None | 7.6 | 4.0 |
| Rounds of 125 ms | 7.1 | |
| That, without any priorities | 6.9 | |
| Only the first compiler | 6.9 | |
| Rounds of 125 ms, first compiler at nice 5, optimizing one under `SCHED_IDLE` | 4.7 | |
| First compiler at nice 0, optimizing one at 19, client loops at 2 (`688f3d1`) | 5.7 | 5.6 |
| That, handshakes by backlog, started handshakes first (`fb6eeb1`) | 5.9; none refused | 5.0 |
| **That, `SCHED_IDLE`, `warm_up_millis`, fewer handshakes, new instructions first** | 3.9, and 2.6 from 0.05 s after the quorum | 3.2, over 8 s only |

No change helped much by itself. The [gateway's rules](gateway-routing.md#cold-validators) were separated in the model. The last power
loss still refused 281, most of them at the member with the busiest gateway, just when its deferred backlog spanned `sequence_window`.
An envelope now regains its priority before that.

**What failed.** Four local validators, 12 s after a restart, one noisy run each: CPU time outside the optimizing compiler was 9.0 s. Compiling
after 1,024 calls instead of 128 gave 9.2 s, and less inlining in the first compiler 9.1 s: the interpreter used what the compiler
saved. With the heap touched only after 10 s, the mean pause of a cold run was 180 ms, so the delay is 3 s. A warm-up with synthetic
handshakes and a training run with forks were not built.

**Training runs that failed.** On 4 of 150 hosts the restarted validator could not bind its port. All four ports were even, as those of
outgoing connections are, so client sockets now set `SO_REUSEADDR`. The next 150 runs succeeded.
