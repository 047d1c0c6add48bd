# Figures of earlier builds

The manual had these figures until [the runs of protocol version 4](host-runs-0.4.0.md) replaced them.

64 validators finalize the standard load with a p99 of 420 ms, and 220,000 instructions per second with a p99 of 1.1 s. Those figures, and
the ones for faults, predate protocol version 4. The current code is [slower under lies, and exceeds 3 s](../docs/known-issues.md) in several cases.

## Method

Each validator has its own virtual host with 4 vCPUs and 16 GiB; the speed of these hosts varies by a factor of two, and their
virtual network uses about 0.8 cores. Two to five hosts per site generate the load. The network adds the round trips of `atlantic`
(six sites, up to 143 ms) or `global` (eight sites, up to 328 ms) and no jitter. Its MTU is 60,000 bytes; expect more host CPU at 1,500.
Signatures, TLS and fsync are on, and the AOT cache exists. Settings are the defaults, except that `max_unit_envelopes` is
[12,288 / n](flood-pacing.md#the-unit-limits).

The standard load is 40,000 instructions per second of 300 bytes, each signed, from 9,000 independent gateways (Zipf 1.0). Latency runs
from the scheduled send to the verified receipt. A *window* is any 10 s of scheduled time, a fault's onset included, and its figure
is the highest p99. *Settled* is the p99 from 10 s after the onset. Bold figures miss their target.

Unless its row says otherwise, a figure is one run of 64 validators on `atlantic` at commit `043a182`, after 25 to 30 s of warm-up. Loads above
200,000/s ran at `22e0286`. Rows marked † ran at `992e56f`, with the unit limits of release 0.1.0. The runs combine the files in
`scenarios/targets`, several faults in turn; [cluster runs](../docs/testing.md#cluster-runs) gives the commands.

Gateways verified every receipt, and no recorded orders conflicted. A time limit stopped up to 18 hosts of a run before they had recorded their order.
Of the loads above 200,000/s, only the third run of 220,000/s compared orders, those of 62 validators.

## Without faults

| Load | Duration | p99 (ms) | Target | Refused | Release 0.1.0 |
|---|---|---|---|---|---|
| Standard | 62 s | **416** (p50 321) | 375 | 0 | 453 (p50 329), over 40 s |
| Standard, `global` | 18 s | **844 to 954** in each second | 850 | 0 | |
| Standard, 150 validators | 19 s | **547 to 640** in each second | 550 | 0 | |
| 220,000/s, three runs | 60 s | 1,134; 1,100; 1,077 | 1,500 | 0 | Finalized 102,000, 123,000 and 126,000/s, over 15 s |
| 250,000/s in batched envelopes | 40 s | 1,383 | 1,500 | **0.06%** | |

Release 0.1.0 ran alternately on the same hosts, with its client patched so that gateways share no knowledge of failures.

## Faults

Standard load, 21 faulty validators, 40 s from the onset unless stated. Lag is the longest delay from a receipt to one of the readers, of which each
site has one; its target is 3,000 ms.

| Fault | Window (ms) | Target | Settled (ms) | Target | Refused | Lag (ms) |
|---|---|---|---|---|---|---|
| The best-connected frozen | 1,493 | 1,500 | **747** | 650 | 0 | 706 |
| The same killed, 30 s | 768 | 1,500 | **697** | 650 | 0 | 368 |
| Then 1% packet loss, 15 s † | 1,445 | 3,000 | | | 0 | 530 |
| Frozen, `global`, 28 s | 2,439 | 3,000 | **1,331** | 1,300 | 0 | 1,326 |
| All lies mixed, three runs | 1,497; 1,665; 1,595 | 2,000 | 598; 649; 624 | 1,500 | 0 | 715 |
| `withhold`, 25 s | 1,852 | 2,000 | 735 | 1,500 | 0 | 371 |
| `flood`, 30 s | 1,725 | 2,000 | 1,274 | 1,500 | **355** | 776 |
| `fork` | **2,557** | 2,000 | 700 | 1,500 | 0 | 766 |
| All lies mixed, `global` | 2,807 | 3,000 | 1,108 | 3,000 | 0 | 2,002 |
| All lies mixed, 49 of 150 validators | **4,027** | 3,000 | 871 | | 0 | 799 |

The worst member's p99, whose target on `atlantic` is 1,500 ms, was 1,230, **1,689** and **1,657** over the whole mixed runs, **2,032** under `withhold`,
**2,044** under `flood` and **2,597** under `fork`.

With exactly a quorum of honest validators, every round waits for the slowest host and the longest link. At the onset of lies the hosts
are short of CPU. Among 150, [three hosts could not follow](fault-onset-on-hosts.md#150-hosts) even before the fault. The
[promise check](../docs/testing.md#promise-check) covers overlapping faults and restarts of single validators; the other single lies are
[simulated](../docs/testing.md#simulation).

![Latency through the loss of 21 validators](../docs/images/failure.svg)

| Outage or burst under the standard load | Result (ms) | Target | Refused |
|---|---|---|---|
| 22 validators frozen for 5 s: window, from 3 s after they resume | 2,079 | 3,000 | 0 |
| Power loss of all for 5 s: p99 over 8 s, from 5 s after a quorum votes ‡ | **3,177** | 3,000 | **281** |
| Cold start: window, from 20 ms after the first quorum | 2,803 | 3,000 | 0 |
| All gateways restart: window | 1,043 | 3,000 | 0 |
| Ten gateways add 50,000/s for 20 s, in files of 1,000: window † | 557 | 3,000 | 0 |
| The validator of a member with half of the load dies: window † | 436 | 3,000 | 0 |

‡ A build between `7c31a8e` and `275a637`. Two later runs of the power loss were [disturbed, and refused more](fault-onset-on-hosts.md#power-loss).

## Reconfiguration

Standard load; nothing was refused unless stated. The duration is from the approvals to the new epoch.

| Change | Duration | Latency (ms) | Target |
|---|---|---|---|
| Three keys replaced, one member added and one removed (`b98b8a6`) | 7.4 s | Window 671 | 2,000 |
| The same with 21 validators down | 11.0 s | Window 2,425 | 3,000 |
| From 64 to 46 members, and a muted validator reinstated | 7.4 s | Window **2,077** | 2,000 |
| Then 15 others killed | | Window 1,216 | |
| From 64 to 150 members | 16.9 s | At most 1,384 in each second | 2,000 |
| Then 49 killed, while a 50th lagged 80 blocks behind | | Window **18,367**, with **9,719** refused | 3,000 |

## Overload

`scenarios/targets/t8-overload-3x.json` on 64 hosts, one run at `54ea7e79`, with `submitAsync`. Half of the members stay within their share. [journal/credit.md](credit.md) has the model and smaller clusters.

| Offered | Final | Worst window of all accepted instructions (ms) | Within share: p99 (ms); refused |
|---|---|---|---|
| 600,000/s, after 40,000/s | 224,000/s | 3,273 | 2,205; 0.04% |

## One machine

Everything shares 32 vCPUs, with emulated `atlantic` links: `./nauset-lab run` on the files in `scenarios/one-machine`, at commit
`73ce150`. No run had a violation or an unfinished instruction. The last two rows nearly saturate the machine, and vary widely.

| Validators, load | p99 of each run (ms) | Target | Refused |
|---|---|---|---|
| 16, 10,000/s | **352** | 330 | 0 |
| 16, 20,000/s | 379 | 650 | 0 |
| 16, 40,000/s | **21,295** | 3,000 | **245,468** |
| 64, 4,000/s | **3,233**; 1,366 | 1,500 | 0 |

Alternating with the last row, release 0.1.0 gave 2,335 and 1,448 ms with its pooled gateways. Its first run lost CPU time to other virtual machines.

## Sizing

| Per validator | 64 at 40,000/s | 64 at 220,000/s | 150 at 40,000/s |
|---|---|---|---|
| Process CPU; whole host | 1.3; 2.0 cores | 1.8; 2.8 cores | 1.6; 2.6 cores |
| Received from peers | 17 MB/s | 70 MB/s | |
| Heap after a collection, highest | 608 MB under lies | 421 MB | 870 MB under lies |

- Use 4 cores, 16 GiB and a disk that syncs within 5 ms. The heap figures include promoted garbage, so they are upper bounds.
- Size the uplink at 2.5 times the rate received from peers, because a busy validator [forwards](../docs/protocol.md#forwarding) what exceeds its own.
  For `ordered` gateways it needs their rate times the validator count.
- One validator carries `max_unit_bytes` per round, about 1,600 instructions of 300 bytes. A larger limit leaves more room in slow
  rounds, but [lets flooding validators slow the cluster more](flooding.md).
- Every validator stores the whole log, which grows at about the rate received from peers: 1.5 TB a day at the standard load.
  Set [retention](../docs/storage.md#retention) accordingly.

The plot comes from `nauset-lab plot timeline`, on a run of `992e56f`.

## Promise check

### Result on 64 hosts

`hosts-64.json` on commit `043a182`, with 4-core hosts, stride 11, a real partition, real packet loss and `--check-latency`.

| Rules | Result |
|---|---|
| `complete_record` | **Violated:** a time limit stopped three of the 52 honest validators' hosts before they had recorded their order. |
| Promises 1, 2, 3, 5 and 9 | No violation in 492,844 receipts, 49 orders and seven readers |
| Promise 4 | No violation. Over all instructions: p99 1,264 ms, worst window 2,261 ms, worst member 3,215 ms, none refused. Reader lag at most 962 ms. |
| Promises 6 and 7 | The largest heap was 608 MB. Exactly the six forkers were muted. |
| `block_time` | No receipt was dated after its arrival, or over 381 ms before its submission. |
| `rejoined` | Every recorded validator voted again, and had the whole history within 34 s. |
| `rejoin_time` | No violation. The longest, after a lost disk, was 12.4 s. |

`hosts-150.json` has no result for this release.

### Result on one machine

Each part ran once per row, without `--check-latency`, on 32 shared cores with a load average of 81 to 201.

| Commit | Seed | Parts | Result |
|---|---|---|---|
| `043a182` | 904417 | All 15 | No violation. In the 13 scenarios, each of the 674,556 accepted instructions has a receipt. |
| `75cf8f2` | 310977 | `forks`, `epochs` | No violation in 127,455 receipts |

These runs do not verify the rules with *, whose limits several exceeded. In seconds with a quorum, p99 was 26 s in `lies`, 24 s in `forks`
and 14 s in `partitions`, which ran together at a load average of about 155, and 3.4 s in `random`. The slowest restart took 12.2 s.

## Simulated long run

`--long-run [--units N]` orders 10 million units on four validators without faults, and prints the live heap and the CPU
time per round at 20 points. The heap includes all validators, their in-memory disks (4 MiB of retention each) and the
checkers.

| Ordered units | Live heap, MB | CPU per round, all four validators, µs |
|---|---|---|
| 0.5 to 1.5 million | 39 | 359 to 409 |
| 2 to 5 million | 38 to 43 | 316 to 435 |
| 5.5 to 10 million | 38 to 43 | 340 to 421 |

These are from one run on a machine that was busy with other work.

## Storage

No cost grows with the age of the history, except by its logarithm: a start and a lookup read at most 30 indexes or summaries per
level. The heap holds the open segment's index, about 8 MB of tables per set of files, and the block cache.

All figures are from three runs with entries without attributes, on a 32-vCPU AMD EPYC guest with one ext4 disk, whose host was busy. They exclude the fsync of the sync
point, which [added](bugs/k9-damage-passes-for-torn-tail.md) 13% to 45% to a round's write and sync on a loaded machine.

`StoreBenchmark DIRECTORY 1200 134217728` (in the tests of `nauset-storage`, with `-Xmx6g`) writes 1 GB: 1,200 rounds of about 2,000
entries of 300 bytes from 9,000 gateways, with one sync per round.

| Measure | Result |
|---|---|
| Durable appends | 799,000 to 902,000 entries/s |
| Append, on the consensus thread | 0.38 to 0.45 µs per entry |
| Write and sync of one round, p50 and p99 | 1.2 to 1.3 ms; 5.9 to 6.2 ms |
| Indexing, CPU time | 0.47 to 0.54 µs and 5.8 bytes per entry |
| Archiving, CPU time | 1.9 to 2.2 µs per entry |
| Scrubbing both directories at the default rate | 0.03 to 0.04 cores |
| Block reads, with hash verification | 684,000 to 772,000 entries/s |
| Lookup by sequence | 0.15 to 0.17 ms |
| Opening the store | 0.48 to 0.61 s |

`InboxBenchmark DIRECTORY 300 1100 64` reads one of 64 inboxes from the page cache in 7 to 11 µs per entry, against 239 to 262 µs from whole blocks, on a busy guest.
With ten times the order around the same inbox, that time [grew](inboxes.md#a-late-reader) by half.

`scripts/measure-long-log` gives one of four validators the 1.35 million segments of 120 days. Each holds one small block of one
gateway, many repeat the same block, and all are in the page cache. In one run, opening the store took 0.15 s, and a lookup with its
block 0.85 ms. Under 40,000 instructions/s the validator passed all 70 readiness probes, and was ready 3.1, 4.8 and 5.0 s after SIGKILL.

`scenarios/one-machine/archive.json` runs four validators at 40,000/s, with their logs and archives on the same disk. Its p99 was 302,
327 and 310 ms, against 317, 329 and 316 ms in alternating runs without an archive and with `scrub_bytes_per_second = 1024`.
An archive on its own volume has not been measured.

`ClientBenchmark fill|read|look-up DIRECTORY ENTRY_COUNT` (in the tests of `nauset-cli`) fills the log of a running test cluster, and
measures a reader and receipt lookups through the client library.
