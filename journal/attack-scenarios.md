# Attack scenarios, and the liars of protocol version 5

## The problem

On 64 hosts, units of 60 KB to three validators delayed receipts by 24 s, and no scenario or test had that attack. Timed runs submitted directly to honest
validators, so no censor could affect them, and the gateway model has no real core. Staged payloads then added messages that no liar read or sent.

All figures below are simulated, with seed 1 and `atlantic` unless stated. They are the worst 10 s p99 in ms, which counts an unfinished instruction with the time that it has waited.

## The cheapest reproductions

Commit `3806554f`, in most runs without its parent `8fb6ebb6`. It has the data plane of release 0.4.0. Each run takes 5 to 25 s of one core. All have 500 instructions/s, and the fault begins after 4 s.

| Attack | Options of `simulate` | Window | Control |
|---|---|---|---|
| 60 KB to one of 7 | `--payload-bytes 1500 --zipf-gateways 1000 --sized-for 64 --link-bytes-per-second 1500000 --seconds 8 --lie FLOOD_FULL_UNITS,WITHHOLD,SILENT_RELAY --shares-recipients --recipient-count 1 --unit-bytes 60000` | 14,565 | 620 with `--crashed 2` |
| Mixed lies, 7 validators | The same links and payloads, `--gateways 100 --seconds 6 --lie FLOOD,WITHHOLD,SILENT_RELAY,CENSOR_GATEWAYS,BAD_SHARES` | 12,468 | 1,712 on links of 5 MB/s, for 8 s |
| A slow validator, of 7 | `--payload-bytes 300 --gateways 100 --seconds 6 --host-cores 4 --fixed-costs --slow-hosts 1 --slow-host-cores 0.1 --crashed 2` | 5,935; no receipt for 4,803 | 2,025 with half of that CPU, if the quorum needs it from the start |
| Silent censors beside it | `--lie SILENCE,CENSOR` in place of `--crashed 2` | 4,575 | 1,096 with 13 validators and no slow one |
| Silent censors alone, of 13 | `--profile global --best-connected --payload-bytes 300 --gateways 300 --seconds 8` | 3,174; worst member 4,243 | |

`TargetLatencyTest` has the first four. What did not reproduce the attacks:

- **Links in the hosts' proportion.** 13 validators at 8,000/s on 25 MB/s gave 1,199, and on 5 MB/s at 4,000/s 15,605. Relaying must outlast a round, and a recipient relays f (q - 1) copies,
  which falls quadratically with the cluster's size. So small clusters need links that are narrower than the hosts'.
- **60 KB through gateways.** It gave 20,316 in 8 s, and 1,653 in 6 s with the same seed. The collapse feeds itself, and its start varies, so the test submits directly.
- **One lie for each liar.** Four different lies among 13 validators gave 1,437 and 1,808.
- **64 validators with floods.** Simulated disks are in the heap, and three runs of 5 s exhausted 12 GB each. Those attacks need hosts.

A fractional `core_count` stops the process for a part of every 40 ms, because a cgroup needs privileges. It does not limit the kernel's work for that process.
On hosts, a validator with 1.5 cores did not lag.

## The liars

| Option | Verdict |
|---|---|
| Teach each lie the three messages that can carry a unit | Rejected: ten copies of one conversion, and a forgotten one passes vacuously |
| A stager of the adversary's own | Rejected: the core merges envelopes and adds forwarded ones after the adversary has seen them, so the digests would differ |
| **Use the production stager, and show each lie the whole unit** | Chosen. `OwnStagedUnits` restores the payload, and `LyingNetwork` sends the header again if no lie has changed the unit |

The production stager has a window, so `flood_payloads` sends its payloads itself. A liar stages only once honest validators demand it, and so attacks the onset too.
A payload that reaches three honest validators is never confirmed and costs nothing, so `withhold` gives it to f + 1, and withholds the header. `skip_staging` keeps the plain attack.

| Invariant | Planted bug | Caught by |
|---|---|---|
| `available_payload` | `confirm-without-quorum` | Seed 1 |
| `confirmed_parents` | `link-unconfirmed-units` | `PayloadAttackTest` |
| `bounded_log` | `no-sender-window` | `PayloadAttackTest` |
| `bounded_staging` | `no-staging-window` | `PayloadAttackTest` |
| | `trust-staged-key` | `PayloadAttackTest` |
| `progress_outcomes` | `forget-staged-envelopes` | Seed 8 |

Of the 38 earlier planted bugs, 30 were caught again, within 108 seeds. `no-key-directory-retry` survived about 120 seeds, of the script's 5,000, before the run was stopped. In as many,
`obsolete-next-session` violated `agreement` (seed 89, which passes without it), and not yet `no_forgery`. The six with scripted tests were not run again.

**Seeds rarely reach `confirmed_parents` and `bounded_log`:** they checked no unit in 300 seeds, and 72 in another 900. Both need a `gc_depth` of 16, a demand of 20 rounds, and a liar without a confirmed payload in 96 rounds.
`bounded_log` covers unconfirmed units only. The pacer bounds the confirmed ones, and no invariant checks it, because its pool exceeds what small clusters send. Timed runs print `logged_liar_kb`.

## What they found

| Commit | Run | Result | Comparison |
|---|---|---|---|
| `b3548b8d` | 60 KB to one of 7, for 6 s | 21,889 | 4,472 with `skip_staging` |
| `d1ac007c` | `m4-flood-and-withhold`, 12 s | 23,478 | 476 in version 4 |
| `d1ac007c` | `m4-flood-to-3` | 4,931 | 488 in version 4 |
| `d1ac007c` | 60 KB to one of 7, on 2.5 MB/s | 8,019 | 1,609 in version 4 |
| `d1ac007c` | 30 KB to one of 13, on 5 MB/s | 2,617 | 7,073 in version 4 |
| `d1ac007c` | 17 combinations of lies, most with 160 KB, among 13 validators on 25 MB/s | 573 to 1,324 | 850 with 4 crashed |
| `d1ac007c` | `flood` requests payloads that it holds | An honest validator queues 38.6 MB/s | 3.7 MB/s |
| `1554b9dc` | `false_reports` suspends and resumes with every unit | It sends 7.9 MB/s | 3.7 MB/s |
| `1554b9dc` | The same takes every slot for shedding load, beside a slow host | 2,014 | 1,161 |
| `029831e7` | 900 seeds | Two failed with [envelopes forwarded after an epoch's end](bugs/envelopes-forwarded-after-the-epoch.md) | |
| `ea262c86` | Unstaged units of 160 KB to three changing recipients of 13 | 2,725, with a gap of 1,991: a unit of round 42, revealed in round 102, still had the grace of its round | 1,132 and 1,281 with seeds 2 and 3 |
| `ea262c86` | The same with `short_demands` | 1,144, and 23 MB of the liars' payloads in each log | 2.3 MB |
| `ea262c86` | `m4-flood-and-withhold`; `m4-flood-to-3` | 18,513; 19,578 | |
| `36388a8d` | The four runs of `TargetLatencyTest`, in the first table's order | 8,396; 18,219; 1,679; 3,504 | 14,565; 12,468; 5,935; 4,575 |
| `36388a8d` | Its silent censors, with seeds 2 to 4 | 3,178, 2,138 and 2,038; worst member 4,134, 3,794 and 2,291 | |

So staging alone made narrow links worse: the liars' votes complete the quorum, and the holders then relay whole payloads on the lane of their own units. Version 4 never linked those units.

## The trace

The prototype called a static recorder from nine classes. The lab now derives most events from the network, the block listener and the received messages. Five others have no such source, and use
the port `CoreTracer`, whose default does nothing. The simulator's invariants use the same port. The cost of a running trace was not measured.
