# Measuring 9,000 independent gateways

All runs here are on one 32-core machine with a load average of 25 to 200 from other work, and nearly all with the
optimizing compiler off in the validators. They show behaviour, not speed.

## Problem

Release 0.1.0 ran up to 1,500 gateways in one `ClientContext`, where they pooled failure knowledge and one failover budget. In
prototype runs on 64 hosts with independent gateways, 21 liars gave a worst window of 3.8 to 19 s. The same runs showed two
more faults of the lab: a replayed trace fell up to 20 s behind, and the checker reported entries as lost that were not.

## Independence

| Option | Result |
|---|---|
| One process per gateway | Exact, but 9,000 JVMs do not fit on 18 hosts. Used as the reference below. |
| One full `ClientContext` per gateway | Not built: at least 9,000 threads, and a pairing per gateway and receipt. |
| One context per gateway, sharing threads, TLS configuration and verified checkpoints | Used with the 0.1.0 routing |
| **No knowledge about validators in the context** | Chosen. The new routing keeps all of it in each gateway, so `gateways_per_context` has no effect. |

To compare them under the same conditions, one cluster of 7 validators served three groups of 50 gateways at once, each
gateway at 2 instructions/s: 50 processes (`load --part G --part-count 150`), and two shards (`--part-count 3`), with a
context per gateway and with one for all. Two validators censored for 10 s, then two were paused for 10 s, then two were killed. The figures are
milliseconds, for seeds 1, 2 and 3; a fault's figure is the p99 of its phase. Nothing was refused.

| Group | p50 | p99 | `censor` | `pause` | `kill` |
|---|---|---|---|---|---|
| 50 processes | 233, 190, 195 | 927, 906, 882 | 1,028, 900, 987 | 1,025, 1,083, 931 | 590, 284, 296 |
| 50 contexts | 228, 186, 190 | 1,231, 875, 855 | 1,228, 904, 868 | 1,302, 896, 896 | 603, 267, 276 |
| One context | 228, 188, 191 | 951, 894, 975 | 960, 949, 994 | 1,007, 906, 1,022 | 803, 283, 280 |

A separate process is 2 to 5 ms slower at the median, probably because it verifies every checkpoint itself. The two shards
are equivalent by design, so their difference is noise, and the processes' tails differ from theirs by about as much. The
comparison has little power: with the 0.1.0 routing, where one context did pool knowledge, one run gave a p99 of 1,034, 1,135
and 1,334 ms for the three groups. With 7 validators and 100 instructions/s per group there is little to pool. It shows that a
shard adds no large error, not that pooling is harmless.

On one machine, 9,000 gateways and 16 validators needed 6 shards and 13 link emulators, with at most 11,916 descriptors each.

## The generator's schedule

A trace is now parsed once, before the load, and shards pre-touch their heap. The two changes were not measured apart. One
shard replayed 37,000 rows/s, of which 94% were refused, on 0.72 cores with a lag of 12 ms at the 99th percentile.

Time inside `Gateway.submit` delays the sender's later arrivals, so its share of the lag is not its share of the time.
`library_lag_p99_ms` replays the schedule with only those calls taking time. It was 1 ms in that run.

## The end of a run on many hosts

`host` recorded its order after 5 s without growth. A gateway that was still failing over then got a receipt beyond every
recorded order.

| Option | Result |
|---|---|
| Wait for the whole drain | 60 s of every host in every run |
| Shards send their highest position to each host | Not built: it needs another port and protocol. |
| A last instruction as an end marker | Not built: it fails exactly when there is no quorum. |
| Wait while `nauset_client_connections` is above 0 | The next run's gateways, which cannot authenticate, kept hosts running for over 130 s. |
| **Wait while an authenticated client is connected** | Chosen. After the last one has closed, no receipt can arrive. |

The checker calls a receipt beyond every order lost only if a validator certified a block after it. Counting running
validators would miss partitions, and the scenario does not know of faults that are applied from outside.

## New lying actions

- Validators merge a gateway's envelopes, and a refusal needs a reply, so selective censorship and false refusals act at
  admission and not on a unit's content.
- Honest validators link every late unit, so withholding alone does not keep a copy out of the order. `unordered_copies` uses
  the batch limit. Its first version released ten units as soon as the last existed. The ninth then often became a head, and
  the copy became final in a later batch. It now releases them two rounds later.
- Two variants of a proven forger's unit went unnoticed for 100 rounds or for the rest of the run, because nobody linked
  either. Scenarios that require a fork proof send more variants.
- `forged_copies` found a stall. A forger's units were neither linked nor verified until an honest validator was 200 ms
  late; one batch then held eight full units per forger, and every validator checked them all. With 2 forgers among 7
  validators, a pause of 0.4 s gave a p99 of 4,215 ms and 81,000 signature checks, against 589 ms and 7,000 with 2 censors.
  Now that a forger is linked only after 3 s without a quorum, the same run gives 600 ms.
