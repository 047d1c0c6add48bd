# K18: with a large snapshot, a validator never rejoined

**Found by** a developer (a model), in simulated time; see [snapshot leases](../snapshot-leases.md). It has not been shown on real processes.

**Cause.** A snapshot of several chunks is old when it arrives. With a small `retention_bytes`, its source had removed the following blocks by then, so
the validator downloaded one snapshot after another.

**Fix.** A source retains the blocks above a leased snapshot until 60 s after the last request for it. A full disk overrides that. Liars can renew a lease
only for the newest two snapshots, so they delay retention by a bounded time.

The validator must still receive blocks faster than the cluster adds them. If only that source has them, it serves 16 MiB/s in clusters of nine or more,
which is about the standard load. So `retention_bytes` should cover a snapshot's download at that load.

**Test.** `LargeSnapshotTest.sourceRetainsTheBlocksAfterTheSnapshotThatItServes` failed without the fix, 158 blocks behind after 60 s.

**Cost.** After serving a snapshot of over 2 MiB, a validator can exceed `retention_bytes` by the log of that download and one more minute.

**Open, beside faulty requesters.** In simulated time, one of 64 validators serves 8 MiB in 0.26 s, and in 5.6 s beside 21 flooders, which is longer than the snapshot interval. The first attempt at that test passed, because its flood began
with the download and so left it the initial budget. `SyncServerTest.servesASnapshotOfFourChunksBesideFaultyRequesters…` is expected to fail. It shows the delay at one source, and not the failure to rejoin, which remains a calculation.
