# K14: a validator that is short of CPU stayed hundreds of blocks behind

**Found by** a developer (a model) on 150 hosts; see [fault onset](fault-onset-on-hosts.md). When a quorum needed such a validator, ordering paused for 7 to 9 s.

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

**What stays open.** Such a validator must still finish its queued tasks, about 2 s of them before each of two downloads, and then sets the pace. It counts among the f.
No rule can bound the pause for every speed: with little enough CPU a validator is a stopped one, and fewer than q remain.

**Tests.** `SlowValidatorTest.lagStaysBelowTwoSnapshotIntervalsAndOrderingResumes` has the second row, and the first row violates both of its limits.
`downloadsItsLagOnceTheClusterWaits` failed without the second fix. `orderingPausesForUnderThreeSeconds` is an expected failure.

**Cost.** After a download, the first decision waits for one beacon. In a pause of the cluster, a lagging validator downloads blocks whose units it holds.
