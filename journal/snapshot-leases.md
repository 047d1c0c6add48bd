# Snapshot leases

A source served every chunk from its newest snapshot, so a download had to finish within `snapshot_interval` blocks, about 3 s.
By calculation that allowed 45 MB, or 4 MiB while f validators flood the source. No seed has a snapshot of more than one chunk.

`LargeSnapshotTest` reproduces it in simulated time: 80,000 gateways, three chunks of 2 s each, a snapshot every 1.5 s.

| Code | Result |
|---|---|
| Before | Height 0 after 60 s |
| Leases only | It installs one snapshot after another and stays in `CATCHING_UP`: height 1,170 at round 1,423. Each snapshot was more than an interval old on arrival, and a validator that far behind requested no blocks. |
| Leases, and blocks after 3 s | It rejoins |

## The source

| Option | Verdict |
|---|---|
| Serve the three snapshot files | Only triples the limit. |
| One snapshot per requester | f requesters retain f snapshots: 945 MB at 45 MB and 64 validators. |
| A cache of the recently requested snapshots | Faulty requesters evict an honest one's snapshot, every time. |
| One leased snapshot that all downloads join | Overlapping downloads keep it for ever, so the offer becomes arbitrarily old. |
| Two leased snapshots; new downloads join the newer (kept) | Constant memory, no eviction, a bounded age, and the same wire format. |

## The requester

| Option | Verdict |
|---|---|
| After one snapshot, use only blocks | A liar's old snapshot would force a replay of the whole outage. |
| Always download both | Every restart would apply blocks that its snapshot is about to skip. |
| Only snapshots for 3 s, then both (kept) | A restart with a fast snapshot is unchanged. A slow one wastes the snapshot download that the blocks overtake. |

After the 3 s, a failed snapshot download is retried at most once per 3 s. A source may offer the snapshot that is already installed, and
repeated refusals would put every source of blocks into backoff. The retries also rotate over f + 1 peers, because a liar
that serves blocks fastest is always the first candidate (`fastestBlockSourceCannotWithholdEverySnapshot`).

A review found two ways in which the first version changed a restart with a small snapshot (`SnapshotTimingTest`):

| First version | Effect | Now |
|---|---|---|
| The 3 s began with the first higher claim, but a snapshot is requested only after f + 1 | With connections 3 s apart, 896 of 1,000 skipped blocks were requested during a snapshot of 500 ms | They begin with the (f + 1)-th claim; no block is requested |
| An installed snapshot also delayed the next by 3 s | Without blocks, the lag reached 108; a snapshot is due at 75 | Only a failure delays it; the lag stays below 90 |

The rejected options were not built. Leases have run only in simulated time.
