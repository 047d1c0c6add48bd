# Promise check

The lab's own check was written with the product and uses its digests, so the two could be wrong together. This check
([how to run it](../docs/testing.md#promise-check)) was written separately, from the documents.

## Runs

All ran on 10 cores of a 32-core machine whose load average was 32 to 84, with 4 to 10 validators at 500 to 9,000
instructions/s. Every gateway was recorded.

| Seed | Code | Result | Time |
|---|---|---|---|
| 7101 | Before the fix below | `disks` left 5 instructions without an outcome, and `lies` 146. The other six parts passed. | Run separately |
| 7101 | After it | No violation; about 333,000 receipts | 5 min 32 s |
| 58213 | After it | No violation; about 349,000 receipts | 6 min 1 s |

Latency was reported and not judged. The commands for many hosts were tried with four local `host` processes and stride 7.

## Promises

| Promise | Check | Finding |
|---|---|---|
| 1. No conflicting orders | One checkpoint per height over all validators and receipts; all roots recomputed | Held |
| 2. A receipt survives any crash | Receipts against every final order, after power loss of all, wipes and rollbacks | Held |
| 3. Positions grow, no gaps, at most once | Receipts in delivery order across gateway restarts; pinned readers | Held |
| 4. p99 within 3 s with a quorum | The seconds with at most f faults | **Not established**; see below |
| 5. An explicit error, never a silent drop | Every instruction is refused or final; no refused one is ordered | **Broken, then fixed** |
| 6. Bounded memory | Heap after collection | At most 130 MB, but in runs of 30 s; the simulator's long run is the evidence |
| 7. Forkers are muted, honest validators never | 10,000 conflicting units and a fork bomb | Exactly the three forkers in each run |
| 8. Resynchronization after 10 minutes at 40,000/s | Only outages of seconds | Not checked at that scale |
| 9. No forgery, no outsiders | Entries against submissions under `forge` and `false_response`; an unknown key, wrong roles, a revoked key | Held. The command line may refuse a wrong role before any validator sees it. |
| A retry through any validator returns the original receipt | Each sequence number through all four validators, around kills | Held |
| `FINAL`, `CANCELLED`, `CONFLICT` and `REVOKED` are true; a revocation is the last entry | 177 calls per run against the order; all four statuses occurred | Held |
| `submit` keeps the input order across failovers | 2 x 3,000 lines through a kill of one validator and of all | Held |
| Timestamps never decrease; the wire format suffices to verify | `clock_skew`; the checker itself | Held on the first attempt |

That first check left out several promises. The [second check](#second-check) covers most of them.

## Instructions without an outcome

Five instructions of one gateway were still open after 55 s with a healthy cluster. No validator had them in its order.
`nauset-lab run` exited with 0, because it counts an unfinished instruction as late, not as a violation.

After a failover, three links race and the first receipt picks the winner. The envelopes stayed assigned to the retired
loser, on the assumption that the winner holds a copy, but a racer's refusals were ignored. Without a later receipt, the
failover policy always blamed the receipt source, and leaving the source did not requeue the retired link's envelopes. A
busy gateway heals itself, so it showed only at the end of the load; the last lines of `submit` were exposed in the same way.
A test with two silent validators and a winner that accepts one envelope reproduced it. The client now resends a retired
link's late envelopes.

## Latency

| Part | p99 with a quorum, in the three runs, ms |
|---|---|
| `disks` | 1,100, 700, 700 |
| `partitions` | 3,900, 2,300, 4,650 |
| `forks` | 2,950, 4,950, 1,850 |
| `lies` | 2,800, 20,150, 3,250 |
| `overload`, accepted instructions, 300 ms rounds | 15,400, 10,200, 24,150 |

The consensus threads waited for a core about five times as long as they ran, so these figures neither confirm nor refute
the promise. One effect is repeatable: in each run of `lies`, latency rose about tenfold or more when one validator began to
`flood`, with all five honest validators up. Rounds fell from 17 to 1.4 per second in the worst run. In the third, the honest
consensus threads went from 120 ms to 200 to 450 ms of CPU per second. With only `forge` and `flood`, p99 reached 4.7 s and
returned to 0.4 s after 9 s. A profile of 48 samples was too small to name the cause; `FetchServer` had 8.

## Review of two relaxed simulator checks

**Blocks that retention removed everywhere.** The old check demanded a block that no validator holds, so it was wrong. The
replacement exempts a height only if no expected archive holds it and at least one has passed it by retention, and it went on
to find a real backfill bug. It is as strict as possible for backfill. Two things remain, both from reading the code:

- `durable_blocks` uses the same exemption, so it would excuse a store that loses the last copy of a block which retention
  removed elsewhere. Seeds without retention still cover that loss.
- A validator with such a gap reports a `missing_block_height` until its own retention passes it, and its readers get
  `UNAVAILABLE`, not `PRUNED`. That is no wrong answer, but it never ends without retention.

**Endless requeueing.** Exempting a permanently late validator is right, but the replacement was **not as strict**. Any 200
requeues in a process's life, those during the faults included, switched the check off, with any `gc_depth`, even if the
validator then forgot an envelope. Now only requeues after the faults count, only with `gc_depth` up to 4, and the new
invariant `returned_envelopes` detects a forgotten unit at once. It catches the planted bug `forget-envelopes`. 2,000 new
seeds pass, so the weaker check hid no bug in them.

**Independent check of that change, by reading the code: sound, and strictly tighter.** Every validator that is exempt now
was exempt before. `returned_envelopes` holds for a correct core, which completes a block's units before it raises the floor
and requeues in the order of rounds. A forgotten unit is detected at the next requeue of a later unit; without one,
`progress_outcomes` detects it unless the validator is exempt. Two limits remain, both only with `gc_depth` up to 4 (a third
of the seeds). The threshold of 200 counts envelopes, not units, so a few late units can exempt a validator for the rest of
the run. And for an exempt validator, neither check detects an envelope that is lost inside `SubmissionQueue`.

## Second check

It covered the changes after `527e932`, and was again made by someone who wrote none of them.

### Runs

| Commit | Seed | Parts | Load average | Result |
|---|---|---|---|---|
| `1905f33` to `1c9f2a8` | 11 to 13, 21 to 26 | `random` | About 60 to 120 | No violation |
| `c33ed7f` | 730145 | All 11 | 60 to 103 | No violation; latency not judged |
| `73cbf22` | 151277 | All 11 | 9 to 21 | No violation; p99 with a quorum 550 to 1,400 ms |
| `6c93fd3` | 152203 | All 11, with `--check-latency` | 8 to 44 | No violation; p99 with a quorum 400 to 1,450 ms |

A local scenario has only up to 12 s with a quorum, since most of its faults exceed f on purpose. In `overload` and `fairness`,
accepted instructions had a p99 of 7 to 18 s: what a gateway signs before its first refusal must drain.

### 64 hosts

The `hosts-64.json` of commit `5da7f77`, with pooled gateways, no readers, the first nine lying actions, 4-core hosts, stride 23, and real partitions and power losses. The figures are those of
the sampled gateways. `compare` was given the times at which the faults really ended.

| Rule | Result |
|---|---|
| All but `latency` | No violation in 54 orders and 128,347 receipts. The largest heap was 434 MB. |
| `latency`, in the 58 s before the first pause, with up to 21 faulty validators | p99 950 ms; none of 68,274 instructions refused |
| `latency`, in the whole run | **Violated:** 2.0% were refused or late, nearly all in the 10 s after the recovery from the power loss of all |

The run has no safety violation and a latency violation. Power failed everywhere at
73 s. The validators were launched at 83 to 86.5 s, the 43rd honest one voted at 91.5 s, and blocks resumed at about 93 s. Gateways
refused 64% of the load in second 95, 28% in second 99, 4% in second 101, and nothing from second 108 on. A gateway admits
almost nothing until its own backlog has drained, and the last of the gateways that restarted during the outage reconnected at about 97 s. That was not fixed.

| End of the outage, as given to `compare` | Judged from | Refused or late | Verdict |
|---|---|---|---|
| 80 s, as planned | 91 s | 6.3% | Wrong, because the hosts were started late |
| 86.5 s, the last launch | 97 s | 0.7% | Tried second; too lenient, because a quorum had started earlier |
| Each validator's own launch | 95 s | 2.0% | Violated |

The earlier rule, which ignored refusals, would have passed all three, with a p99 of 1,000 to 1,700 ms.

### 150 hosts

`hosts-150.json` on commit `9581ac1`, with the same clients, lying actions and stride.

| Rule | Result |
|---|---|
| All but `latency` | No violation in the orders of the 110 running honest validators and 70,494 receipts. The largest heap was 687 MB. |
| `latency` | **Violated:** p99 3,950 ms, and 2.2% refused or late |

The sample omits the 22 busiest gateways. Over all gateways, p99 was 5,283 ms and 6.4% were refused. Each second's p99 exceeded
3 s from second 5 to 17, while the forks, the flood and the crashes began. From second 23 on it was below 900 ms, with no refusal.

This run also has no safety violation and a latency violation, with never more
than f faulty validators. Receipts fell to 3,661 in second 7, just after four validators began to fork at second 6 and before the
flood and the crashes. The cause was not examined. The slowest restarted validator needed 27 s to vote.

The run showed a weakness of the sample: it had 24 refusals, while the whole load had 89,550. So the refusals fell on gateways
outside the sample, probably the busiest ones, which a stride of 23 omits. Read the lab's summary beside the verdict.

### Gaps in the check

| Promise or weakness | Change |
|---|---|
| Retention, archives, a damaged segment, enrolment, a reader's failover and revocation | The part `storage` |
| A member within its share is not refused | The part `fairness` |
| The schedules were fixed | The part `random` draws one from the seed. |
| Refusals did not count against promise 4, so refusing could hide a stall | They count as late. |
| One honest validator's knowledge of a forker sufficed | Every running honest validator must have muted it. |
| Nothing required a restarted validator to vote again | The rule `rejoined` |
| With the AOT cache, most runs ended before the first collection, and `bounded_heap` failed on a heap of 0 | Accepting 0 was tried first. It made the rule vacuous in three of four parts, so the runs use a small young generation instead. |

Still not checked on real processes by this check: the connection limits, the key ceremony and an outage of 10 minutes.

### Defects found by reading the changes

| Defect | Evidence | Fix |
|---|---|---|
| A large block could never be downloaded. The new serving budget charged each 2 MiB part for the whole block, so the next part waited beyond the requester's 3 s, and the download restarted. | By calculation, above 50 MB, or above 4 MiB while 21 peers flood. `SyncServerTest` failed with 0, 21 and 49 flooders. | A part costs its size, and a later part's timeout includes the budget's longest wait. |
| A stale AOT cache could run old code. Its name covered only the jars' paths, sizes and times, which reproducible builds can keep equal. | With a one-class jar, JDK 25 ran the cached class after the jar was replaced, even with a new modification time. | The name covers the content of the own jars. A cache is discarded if they change during its training. |
| The cache was loaded from a directory that other users may write, if `NAUSET_AOT_CACHE_DIR` named one. | Only the file's owner was checked. | The file and its directory must be private. |

Two weaknesses remain, both by calculation:

- A source serves only its newest snapshot, so a download must end within one snapshot interval. Today's snapshots need one
  part. Lying members can register enough clients for 20 MB, and with flooding no lagging validator could then download it.
  Keeping a snapshot per requester would cost f snapshots of heap. Falling back to blocks was not tried.
- Three alerts per sender and forker raise what liars can make every validator store for about 350 heights fivefold: to about
  20 MB of certificates at n = 64, and 110 MB at n = 150, with several times that on the heap.

The review missed one defect, which a run on hosts found: pending units stayed while the quorum round advanced, so a flooder's future
units stayed for hundreds of rounds. Now only rounds with more than f pending creators stay. That suffices for a lagging validator,
because each round has f + 1 honest creators. A test in `ByzantineUnitTest` fails without the fix.

No defect was found in the snapshot and retention rules, the verifier assignment, the gap limit, the deferred index, or the
client's parallel signing and failover.

### Changes to existing tests

| Test | Verdict |
|---|---|
| `OverloadControlTest` | The original limits are back (onset p99 8 s, steady 3 s, no refusal by any validator, no retry), with the original workloads and seed. All 12 cases pass. |
| `SeededRunTest` lost seven seeds | They were not removed to get a pass: all pass. They are restored, with three later ones. |
| `StarvationTest`, `SkippedBlockTest`, `AlertDurabilityTest` | Six fixes were removed at once: pending expiry, the parent deadline, uncertified old units, the snapshot fallback, the snapshot confirmation and the second alert. The test of each failed. |
| `UnitPayloadBuilderTest`, `SubmissionQueueTest` | One bound and one payload size follow the halved unit size. Equally strict. |
| `TimedRunTest`, `LoadShardTest`, `ResourceFailureTest` | Stricter |

## Third check

It covered the changes after release 0.1.0, and was made by a model that wrote none of them.

### Runs

| Code | Seed | Parts | Load average | Result |
|---|---|---|---|---|
| `bcbecde` | 4101 | `smoke`, `clocks` | 21 to 26 | No violation |
| `17bcce2` | 88213 | Six | 118 to 183 | No violation. `denial` had a p99 of 4,850 ms, and 1,100 ms on later code at a load average of 59. |
| `2c61eec` | 610457 | All 14 | 12 to 70 | **`fair_share` violated** |
| `6cab99e` | 733901 | All 14 | 13 to 51 | No violation; p99 with a quorum 250 to 1,950 ms without overload |
| `6cab99e` | 610457 and six more | `fairness`, to estimate the failure's frequency | 7 to 53 | No violation |

In the failed run, one gateway of the light member refused one instruction in second 4 of the warm-up. Three times the capacity had begun
with the cold start, and that member's latency had reached 3.5 s, so the gateway probably took its backlog for an overload. That was not fixed.
Members above their share had a p99 of 5.1 to 8.6 s in the two runs examined, with rounds of 300 ms.

The [run on 64 hosts](../docs/testing.md#promise-check) violated `rejoin_time`, which was not fixed either. The slowest validator
had a snapshot 5 s after its start. It then decided blocks from units more slowly than the cluster, on 2 cores and with 300 fetch requests per
second, and fell from 45 to 72 blocks behind before it caught up.

`compare` did not pass on the raw results. A time limit ended three `host` commands while they were recording. Two left nothing. The third left a
record without its end line, which also broke `receipt_order` and `durable_receipt`, because blocks are recorded in any order. It was excluded.

### Gaps in the check

| Promise or weakness | Change |
|---|---|
| The bounds on block time | The rule `block_time`, the part `clocks`, and skews in `hosts-64.json` |
| A p99 over a long run hides a bad onset or one starved member | `window_latency`, `member_latency`, `no_refusal` |
| Only the end of a run showed that a validator had rejoined; a late reader could stop anywhere | `rejoin_time`, `reader_progress` |
| `disk_rollback` restored the store's new subdirectories empty | The lab copies the whole tree. |

### Defects found by reading the changes

| Defect | Evidence | Fix |
|---|---|---|
| A held envelope freed its member's queue capacity, and kept its virtual finish time. With false copies of its own envelopes, one member could collect many units of them ahead of all others. | Another member's payment was in the 58th unit, not the first. | An envelope whose copy fails gets a new finish time. |
| Any bulk bytes from a source counted as progress of its reply. | One liar that sent 20 KB/s held the only snapshot download for 72 s. | One source's bytes prolong no snapshot request. |
| The search for a copy scanned all of a gateway's envelopes in recent units. | By calculation, 44 million steps per unit with 21 liars. | At most 128 per gateway and own unit. |

Three weaknesses remain:

- By reading, five colluding sources that reply slowly can make a lagging validator take its own link for slow, which restores the long timeouts.
- An enrolment takes about 135 µs to check and an instruction 45 µs (thread CPU time, on a busy machine), because the new key is validated too.
  A liar can fill its units with valid repeated enrolments and is never exposed, so a flood can cost three times what `flood` measures.
- A validator with a conflicting chain serves both until the block above its own arrives ([conflicting chains](conflicting-chains.md)).

Three suspicions were wrong. A pending enrolment's key is decoded before it is validated, but no key of small order, off the curve or
non-canonical throws; a test now pins that. A liar cannot cause the stop on a conflicting chain, because every compared header has a verified
checkpoint. And the 3 s wait for faulty creators' units never delays q honest validators, because the highest honest unit's parents are preferred.

### Changes to existing tests

Each mechanism was removed from a copy of the code, to see whether its test fails.

| Test | Verdict |
|---|---|
| `BlockTimeTest`, the stall | **It passed without the holding rule**, because another validator created the head. Now every validator has an instruction, and it fails. |
| `BlockTimeTest` for clamping, `SigningPermissionTest`, `ConflictingChainTest`, `EnrolmentLatencyTest`, `SubmitCallTest` for a muted validator | Each fails without its mechanism. |
| The simulator's `block_time` | It reports a missing holding rule. It did not report missing clamping when the clocks jump back to back, because the hand-over breaks its assumption. |
| `TimedRunTest`, relays | **Loosened after a failure**, from 96 to 111 ms per block. The result is 93 ms again (91 to 96 over eight seeds), so the first bound is back. |
| `random` scenarios, 100 variants in place of 2 | **Weaker:** the further variants reveal a fork directly. Two are back, unless the forker also forges or withholds. |
| `CrashFailureTest` (13 s), `BatchLimitTest` (`gc_depth` 260) | They follow the longer recovery. Both still fail with their bug planted. |
| `OrderingFailureTest`, `OwnEnvelopesTest`, `PeerTransportTest`, `ClusterProcessTest`, the parts `storage` and `smoke` | By reading, as strict or stricter |
| `SeededRunTest` | It requires `repaired_blocks` in place of `stops_by_corruption`. `StoreDamageTest` covers the remaining stop. |
