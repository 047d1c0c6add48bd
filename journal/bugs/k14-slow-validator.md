# K14: a validator that is short of CPU stayed hundreds of blocks behind

**Found by** a developer (a model) on 150 hosts; see [fault onset](../fault-onset-on-hosts.md). When a quorum needed such a validator, ordering paused for 7 to 9 s.

**On this machine,** one of four validators was stopped for most of every 200 ms, and after 40 s another was killed. The load average was about 90 on 32 cores. One run each, before the fix:

| Share of the time that it ran | Instructions/s | Lag in blocks | Pause |
|---|---|---|---|
| 10% | 2,000 | 4 to 12 | 1.3 s |
| 3% | 5,000 | 20 to 135 | 3.6 s |

**One cause** showed in the simulator, with a validator that runs one task per 100 ms. It combined the beacon of every admitted round, also while it was downloading and would
skip those rounds. That queue grew without a bound, and the checks of downloaded blocks waited behind it. Whether this was the cause on the hosts is unknown.

**Fix.** A beacon is combined only up to eight rounds above one that the orderer needs. The same run showed that a validator at its ceiling signed one unit above it, which it no longer does.

| Beacons | Lag after 30 s | Pause |
|---|---|---|
| All | 301 blocks | Over 30 s |
| On demand | About 50 blocks | 17 s |

**A second cause.** It held the units of those 50 blocks, so it decided each one, at three tasks per block, while the cluster waited. Now a lagging validator downloads
them once the cluster has certified nothing for 600 ms, verifies them on the critical workers, and decides no height whose block it has. The fourth new block now follows after 7.1 s.

| Built and rejected | Fourth block | Reason |
|---|---|---|
| Decide nothing while the cluster waits | 5.2 s | Still over 3 s, and lying sources would set the pace of a validator that holds the units |
| The same whenever it is over five blocks behind | 3.6 s | The same, and every short lag would download its payloads twice |
| Prefetch beacons two at a time, not up to eleven | 3.1 s; 2.5 to 6.6 s for 24 other times of the stop | Still over 3 s |
| One at a time | 2.5 s; 2.1 to 3.2 s | It passes the test, and is worse on real processes |

With one at a time, a real validator that ran for 4% of every 200 ms lagged by 54, 48 and 993 blocks, and the fourth block took 4.5 s, 3.5 s and over 60 s. Alternating runs of the unchanged
code gave 9, 10 and 21 blocks, and 1.6, 1.2 and 2.1 s. The load was 2,000 instructions/s, and the load average about 140. The inference is that each hand-off between threads costs such a
host a time slice, which the test's model omits.

**What stayed open** (replaced by the next section)**.** Such a validator must still finish its queued tasks, about 2 s of them before each of two downloads, and then sets the pace. It counts among the f.
No rule can bound the pause for every speed: with little enough CPU a validator is a stopped one, and fewer than q remain.

**Tests.** `SlowValidatorTest.lagStaysBelowTwoSnapshotIntervalsAndOrderingResumes` has the second row, and the first row violates both of its limits.
`downloadsItsLagOnceTheClusterWaits` failed without the second fix. `orderingPausesForUnderThreeSeconds` was an expected failure.

**Cost.** After a download, the first decision waits for one beacon. In a pause of the cluster, a lagging validator downloads blocks whose units it holds.

## Bounding the queue

The rejected fixed prefetch was wrong for a host that runs in time slices, and the large one is wrong for a host that runs one slow task at a time. The delay of a task tells
them apart. `WorkerBacklog` halves the prefetch when a beacon task takes over 500 ms, and raises it slowly. While it is at most two rounds, a lagging validator also downloads its
lag, without waiting for the cluster to stop. It still decides, so lying sources do not set its pace.

Simulated, one task per 100 ms. Each row adds to the one above, and has the time until the fourth new block, for stops from 10 s after the onset of the shortage on.

| Change | Lag in blocks | Pause |
|---|---|---|
| Before, one stop | About 50 | 7.1 s |
| The adaptive prefetch and the downloads, 20 stops | 12 to 23 | 2.0 to 2.5 s; two of 3.7 and 4.0 s |
| Raise the prefetch after 16 timely tasks, not 4; 40 stops | 12 to 23 | 1.9 to 2.4 s; six of 3.5 to 5.0 s |
| Hedge the whole request that holds the next block; 40 stops | 12 to 23 | 1.9 to 2.7 s |

**Wrong guess.** The outliers looked like a prefetch that had grown again. In the two that were traced, the stopped validator had an open request for the next blocks, and the hedge replaced it one
block at a time. Hedging every overdue request as a whole failed `nothingIsRequestedWhoseUnitsAreQueuedOnASlowLink`, so only a reply that has not begun to arrive is replaced.

**The onset.** Halving once per task delay took 6 s to drain a queue of 20 tasks, and a stop within that time paused ordering for up to 6.2 s. Halving every 150 ms gives
3.2 to 4.9 s for a stop from 0.5 to 3 s after the onset, and under 3 s for later ones. That stays open: the tasks are queued before any of them is known to be slow.

**Replaced in part.** Downloading beside the units when short of CPU is replaced by [suspended rounds](../suspended-rounds.md).
