# Liars received every snapshot request of a validator whose next block was pruned

**Found by** an independent tester (a model) of the core. Of seven validators with `retention_bytes`, two lied. A restarted
validator sent all 33 snapshot requests to them and gained one block per second. When the liars then withheld their units,
ordering stopped although five honest validators were connected.

**Cause.** Only retries rotated over the peers. A peer that claimed to have removed the next block qualified at any time, and
the best-rated one got the request. The liars renewed their ratings with three fast block replies between requests. Honest
peers had pruned those blocks, received no request, and kept the initial rating. One liar that served each old snapshot in
turn had the same effect.

**Fix.** `Synchronizer.selectSnapshotSource` selects a tried peer only if no untried one qualifies. Excluding tried peers
altogether was rejected: the only peers that qualify may all have been tried.

**Test.** `ByzantineSourceTest.liarThatClaimsToHaveRemovedTheNextBlockCannotTakeEverySnapshotRequest`. Without the fix the
liar served 30 snapshots.

**Cost.** A second snapshot may come from a slower peer than the first. Each of f liars still gets one turn per rotation.

## Two remainders, found by testers (models) of that fix

| Symptom | Cause | Fix | Test in `ByzantineSourceTest` |
|---|---|---|---|
| A pause of 15.6 s with 5 liars of 16 | The order of the rotation was predictable, and padding held each request for its 3 s timeout | `SnapshotRotation` draws every source but the first at random, also for `OtherEpochSync` | `liarsAtConsecutiveIndexesDoNotEachHoldTheSnapshotDownload`: 15.4 s before, and 9.4 s with its seed, which draws two more liars |
| A pause of 26 s with 2 liars of 7, without retention | Honest peers with open block downloads were no candidates, so the tried liars qualified again | The request waits for a busy untried peer | `triedLiarGetsNoSnapshotRequestWhileUntriedPeersServeBlocks` |

**Open.** Each liar that is asked still costs 3 s, or more with several chunks. By calculation, fewer than 0.5 liars follow
the first on average if all peers are candidates. Concurrent downloads could remove the wait, but would divide a slow link,
and were not tried. `catchesUpInUnderThreeSecondsBesideLiarsThatHoldTheSnapshotDownload` is expected to fail.
On a 4 MB/s link, a tester (a model) saw one liar hold a request for 20 s, because padding extends the timeout while
`isOwnLinkSlow` holds. By reading, the bound is 63 s. No fix was attempted, and no test covers this case.

**Later.** The open part is replaced by [concurrent snapshot sources](../snapshot-sources.md).
