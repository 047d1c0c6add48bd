# Rejoining at the highest load

**Problem.** On 64 hosts at 200,000 and 347,000/s, validators that had fallen behind installed one snapshot after another, and never stored the whole order.
[Catch-up](catch-up.md) relies on holding the rounds that follow a snapshot, because downloads are slower than such a cluster: a block of 16 MB comes from one
source in eight parts, at 16 MiB/s, and three fit the window.

The causes were found by reading and arithmetic. `HighLoadCatchUpTest` reproduces the first two to scale: seven validators, three with nearly full units, a disk
of 1.5 times the load, downloads slower than the cluster, and no fetching. Each row adds to the one above, and has five lengths of an outage.

| Change | Result in the 15 s after the outage |
|---|---|
| None | All five skip at every snapshot, six or seven times |
| Units stay pending while the store is behind, and are no longer dropped | The same. By itself it only bridges a stalled disk, which has its own test |
| While it lags, a validator holds 24 units per peer, whatever their size | All five rejoin, after 2, 2, 2, 4 and 2 snapshots |
| **32 units** | None skips after the second snapshot that follows the outage |

- **Too few rounds.** The doubled share of 5 MiB per peer is ten full units of 512 KiB, and a snapshot arrives 17 to 26 rounds after the first one that its
  successor needs. A larger limit in bytes was rejected: at 200,000/s it would fill too, and exceed 1 GiB of heap. A limit in rounds grows with the load.
  The lag is also detected earlier, from f + 1 pending units two rounds ahead.
- **The burst.** Admitting those rounds puts over 300 MB into the store's backlog, above whose limit of 128 MiB new units were dropped. That opened the next gap.

**A wrong guess** was that the validator would then always rejoin at the first snapshot. If that one skips fewer than 24 more missed blocks than held ones,
it tries downloads first, and takes the second.

## Costs that kept a validator behind

These follow from arithmetic at 400,000/s, and their gains were not measured singly.

| Cost | Change |
|---|---|
| The units that await their block hold 100 to 200 MB. One that left the cache of 128 MiB was read and parsed on the consensus thread, several times, and hashed again | The cache is an eighth of the heap |
| After 600 ms without a block, a busy validator downloaded up to three blocks of 16 MB that it was about to build | It also waits as long as that download would take, and abandons one whose block it has meanwhile |
| A source's cache held two such blocks, so appends could evict the one that it was serving, which it then read and hashed for each part | Read blocks have their own cache, which keeps one of any size |
| A source summed the sizes of all entries for each part | The header has that sum |

## On hosts

64 hosts, offered 400,000/s for 35 s after a warm-up of 30 s; one run each. Other changes also lie between the two commits, and hosts differ between runs.

| | Before | After |
|---|---|---|
| Final per second; p99 | 263,000; 8.3 s | 329,000; 3.0 s |
| Validators that installed a snapshot | 9, up to seven times | None |
| Cores of the median validator; of them, for serving and verifying blocks | 2.31; 0.09 | 2.32; 0.00 |

No validator fell behind in the second run, so the rejoin itself is shown only in simulation. Neither run's orders were compared, because the validators' reports were missing.
In the second, all validators limited credit for their uplinks, and the median one wrote 113 MB/s.

## On processes

Four validators on four busy vCPUs, 64 MB/s in payloads of 16 KB, data in memory, and no start-up cache; one run. A validator that was down for 20 s installed one
snapshot, signed 18.7 s after its start, and had the whole history after 46 s. It got about 0.6 cores: 7 s passed before its first log line, 6 s in opening
and replaying the log, and 4.5 s between the snapshot and its first unit.

## Still open

- A start reads the units of the last `gc_depth` rounds twice, and hashes up to `snapshot_interval` blocks, on one thread. At 200,000/s that is about 1 GB, most of which has left the page cache.
- A validator that is too slow for the standard load reads its peers' statuses late, because they queue behind the units. On hosts, one that was over 160 rounds behind saw
  less than half of that lag, and needed over 25 s when the quorum came to need it. Statuses on the bulk lane would show the lag, but the queued units would still have to be drained.
