# A validator that is too slow for the rounds follows by blocks

**Problem.** A validator with too little CPU fell behind without a bound, and received each payload as a unit and again as a block. It saw less than half
of its lag, because statuses wait behind units. When a quorum then needed it, ordering paused for 10 to 53 s ([where the time goes](where-the-time-goes.md), cause 5).

**Decision.** A validator that is over 8 blocks behind, has not gained for a second, and could not close its lag in another second, *suspends* the rounds.
Its status says so, its peers send it no round traffic, and it follows by blocks like an observer. Most of a round's cost is per message, so that takes a
fraction of the CPU time. It resumes within 600 ms of the cluster slowing down, and each peer then repeats what it would repeat on a new connection.
Otherwise it retries at once, and then after 2, 8 and 32 s.

## Options

| Option | Verdict |
|---|---|
| The cluster slows down for a lagging validator | Not built: the slowest of 64 hosts would set the latency without any fault, and so would one liar |
| The sender stops beyond a window of unacknowledged units | Not built: statuses are up to 500 ms apart, so the window would be about 32 rounds, which a slow host needs 4 s to drain. It also breaks the [rejoin at a snapshot](high-load-catch-up.md) |
| Keep receiving, and only stop sending | Not built: by estimate it helps down to 0.7 cores, and bounds nothing below that |
| Detect the queue with pings, or with the echo in statuses | Not built: a slow uplink looks the same, and there a suspension only harms |
| Peers serve a state at their certified height | Not built: it needs a certified state for every block |
| **Suspension, with a copy of the status on the bulk lane** | Kept |

## What each change gains

Simulated with `SuspendedRoundsTest`'s cluster: seven validators, one with 35 times the fixed costs. Two others stop after the given time. Each cell has the
milliseconds until the slow one has signed the cluster's round / until that round's height is certified. Each row removes one change.

| Stop after | 3 s | 5 s | 9 s | 11.7 s | 14.5 s | 20 s | 30 s | 60 s |
|---|---|---|---|---|---|---|---|---|
| All changes | 2,750 / **3,050** | 950 / 1,250 | 900 / 1,250 | 1,050 / 1,350 | 900 / 1,250 | 250 / 550 | 800 / 1,100 | 800 / 1,150 |
| No suspension | 2,000 / 3,550 | 3,700 / 4,600 | 8,450 / 8,850 | 10,750 / 11,300 | 12,550 / 13,950 | 18,700 / 19,150 | Over 20,000 | Over 20,000 |
| No lag notices | 2,700 / 3,100 | 1,300 / 1,650 | 900 / 1,200 | 1,750 / 2,050 | 850 / 1,250 | 300 / 1,100 | 1,200 / 1,500 | 1,250 / 1,500 |
| One downloaded block per step | 2,750 / 3,050 | 1,000 / 1,350 | 450 / 700 | 1,750 / 2,100 | 900 / 1,200 | 1,300 / 1,600 | 800 / 1,200 | 800 / 1,100 |
| Deciding eight batches ahead while it lags | 2,800 / 3,100 | 900 / 1,250 | 1,000 / 1,250 | 1,450 / 2,200 | 1,900 / 2,300 | 800 / 1,200 | 800 / 1,100 | 900 / 1,250 |

Over a minute, it received 1.19 copies of each round, which includes the retries. With 20 times the costs, the validator nearly keeps up: all stops took at most
1,000 ms with suspensions and 1,150 without, so there they gain nothing, and cost about 500 ms when the stop falls into one.

Not measured singly: one pairing for all checkpoints of a reply, no share for a block that an honest peer has, and no backfill while a slow validator lags.

**On processes,** one run each on a busy machine, with one validator stopped for 96 of every 100 ms. Of four validators at 2,000 instructions/s, it followed within four
blocks, and receipts paused for two whole seconds when it was needed. It could not carry the load afterwards, and receipts took up to 11 s. Of seven at 6,000/s, it never lagged.
The same four paused for 14 s before the change.

**On 64 hosts,** with 21 killed: a validator with 1.5 cores never lagged, because it [sheds load](load-shedding.md), and the longest gap between blocks was 176 ms.
One with 0.6 cores showed a defect, described below. After its fix, a host that lost 1.5 cores to other tenants suspended four times in a run with mixed lies, and each time came within
seven blocks of its peers. The longest gap in that run was 418 ms. [Later host runs](host-runs-0.5.0.md) are recorded separately.

## Failures and wrong guesses

- **Any lag that does not shrink** was the first trigger. It suspended validators that had missed units or had a slow link, and failed eight tests of the catch-up. Those now get 10 s, or no suspension.
- **A decided batch cannot be replaced by its block,** because the ledger has no undo. A slow validator had decided eight, and checked their signatures for 16 s with the blocks at hand.
  Taking the verdicts from the block was rejected: a forged copy before the valid one would change the positions.
- **One block per step, and no policy update while blocks were applied,** left 9 s without any decision, because each step also takes 256 live messages.
- **The simulator's slow host** took all waiting input in one step, so its steps grew to 14 s. It now takes 256 live messages, like a validator.
- **Notices starved the downloads on hosts.** A step takes one bulk message. A host with 0.6 cores ran 20 steps a second and got 315 notices, so it noticed its lag after 24 s,
  and read no block for 30 s. The longest gap was 6.2 s. The simulator has no such limit on the bulk lane, and four processes send too few notices. Notices now take no turn.
- **A retry waited for a whole sample.** On processes that took up to 4 s and 47 blocks. It now ends at 16 blocks.
- **The backoff ignored a recovery,** which failed `decidesWithoutDownloadsOnceItHasCpuAgain`. It now ends when the workers are four times faster than at any failed retry.
- **A liar that suspended and resumed with every unit** made its peers repeat their open payloads, and doubled their egress. A peer now resumes once per second.

Ordinary seeds never suspend. 150 seeds passed with the thresholds lowered to one block and 200 ms.

## Sending beside a slow host

"Sending" was 259 ms of a 495 ms round, so the send queue was examined, and not changed. With 21 killed on hosts, the peer threads used at most 0.18 ms per flush, reads included, or 2.5 ms
for one thread's share of a broadcast. They waited 1.6 times as long as they ran, and the threads of the emulated link twice as long. So that time is waiting for a processor.

A unit precedes a payload in the same flush, and a payload whose copies take over 24 ms is paced behind it. So a payload delays a unit by at most 24 ms. A priority in the queue would gain nothing,
because the kernel's buffer holds the bytes, and it would break the rule that a status or a pong follows earlier units. Writing all peers' units first could save up to those 24 ms for a second flush per peer, and was not tried.

## Still open

- In the first seconds of a severe shortage the validator must drain what was sent before its suspension: 3.05 s above.
- A validator that is too slow even for blocks follows by snapshots, up to 74 blocks behind.
- Above 6 MiB per block, about 150,000 instructions/s, downloads are slower than the cluster, so nothing is suspended.
- Once it is needed, it sets the pace. Its peers' backlog then takes longer than 3 s if it cannot carry the load.
- Peers of release 0.4.0 send no notices, and keep sending their units.
