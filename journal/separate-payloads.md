# Availability certificates on 64 hosts

Model-written. [Where the time goes](where-the-time-goes.md) has the runs of the first prototype, the failed ones too. That prototype trusts a creator's claim that a quorum holds its payload, so it understates the CPU cost of a safe design.

## Questions

One machine cannot answer these: 64 validators need about 100 cores, and the BLS cost grows with the validator count.

1. What do a threshold certificate's operations cost per validator, in cores and in latency? The design's limit is 0.3 cores.
2. With them, does the prototype still remove the collapse under units of 60 KB to three validators?
3. What happens when 21 validators are silent towards their peers and censor their gateways? No earlier run combined the two.

The smallest cluster for them has 64 four-core validators and 12 eight-core load hosts.

## Answers

1. **About 0.4 cores and 140 ms,** beyond the 200 ms of separation itself. That is above the limit, so version 5 uses [votes](staged-payloads.md), which need no signature.
2. **Yes, but it misses 3 s.** The worst window fell from 30.4 s to 6.6 s. What remains is release 0.4.0's forwarding to liars.
3. **Separation makes that case worse:** 3.6 s in 0.4.0, 5.1 s with separate payloads, and 6.5 s with certificates. The miss is in the first seconds, while gateways look for an honest validator.

## Method

Commit `970ee895` with the three patches in `separate-payloads/`. [The third](separate-payloads/3-certificates.patch) adds the real operations: each validator signs one share per received payload and sends it after
its fsync, the creator combines and checks them, and every validator verifies the certificates in batches, every 50 ms, before it executes their payloads. A certificate travels as a message of its own, just before the naming unit.
Withholding liars also withhold these shares. One build served all rows, with these system properties:

| Code | Properties |
|---|---|
| 0.4.0 | None |
| Separate | `separate=1`, `payloadIntervalMillis=125` |
| Certificates | The same, and `certificates=1` |

*60 KB to 3* is `t5-flood-to-3` with `liarBytes=40000` and `liarEnvelopes=64`. *Silent censors* are `withhold` and `censor` on 21 validators, with `silent=1`.
The hosts were 64 unselected four-core AMD guests, on `atlantic` with links of 1 Gbit/s. Each run had 30 s of warm-up and 40 s of the standard load, with the fault from second 10.

## Every run

*Window* is the worst 10 s p99, and *settled* the p99 from 10 s after the onset, in ms. *Steal* is the highest among the honest hosts, in cores. No compared orders conflicted, and all were compared except in run 1.

| Run | Scenario | Code | p50 | Window | Settled | Refused | Cores | Steal | Note |
|---|---|---|---|---|---|---|---|---|---|
| 1 | No fault | Certificates | 852 | 1,646 | 1,146 | 27 | 1.89 | 0.6 | **Failed:** six validators crashed in `OpenLists`. The start-up cache was still training |
| 2 | | 0.4.0 | 386 | 641 | 525 | 0 | 1.70 | 1.1 | |
| 3 | 60 KB to 3 | 0.4.0 | 8,155 | **30,383** | 24,319 | 464,530 | 1.56 | 0.8 | 2,053 unfinished |
| 4 | | Certificates | 2,409 | 14,479 | 8,623 | 638,462 | 1.81 | 0.6 | **Disturbed:** the training filled the hosts, and the p50 was 1,257 before the fault |
| 8 | | Certificates | 1,585 | **6,587** | 6,119 | 154,238 | 2.20 | 1.5 | 59 unfinished |
| 5 | Silent censors | Certificates | 1,511 | **6,515** | 2,193 | 4,888 | 2.15 | 0.4 | Started 30 s late, so the validators were less warm |
| 6 | | 0.4.0 | 872 | **3,613** | 1,278 | 0 | 1.63 | 0.7 | |
| 7 | | Separate | 1,477 | **5,123** | 2,507 | 100 | 1.71 | 0.8 | |

The crash of run 1 is the first prototype's: a forwarding timeout returns a list whose payload is still open. From run 4 on, the patch ignores the second return. From then on only some hosts had a start-up cache.

## The cost without faults

These are the first 8 s of runs 6, 7 and 8, which followed each other. Cores are the median validator's.

| | 0.4.0 | Separate | Certificates |
|---|---|---|---|
| Median second's p50 / p99, ms | 385 / 600 | 590 / 820 | 730 / 1,030 |
| Process, cores | 2.00 | 1.83 | 2.35 |
| Of those, the critical pool, which does the BLS operations | 0.15 | 0.14 | 0.45 |
| Round, ms | 60 | 61 | 71 |
| From a payload to its naming unit, p50 / p99, ms | | 179 / 245 | 221 / 401 |

The means over all validators were 1.84, 1.81 and 2.21 cores. Each validator verified about 270 certificates a second, in batches of 13 that took 13 ms, or 99 ms at the 99th percentile.

## The critical path

In ms per round, from the onset.

| | 60 KB to 3: 0.4.0 | Certificates | Silent censors: 0.4.0 | Separate | Certificates |
|---|---|---|---|---|---|
| **Round** | **572** | **98** | **132** | **155** | **151** |
| propagation | 32 | 40 | 62 | 53 | 61 |
| sending, beyond propagation | 36 | 29 | 31 | 48 | 43 |
| signing and fsync | 20 | 15 | 25 | 45 | 35 |
| waiting for missing parents | **360** | 6 | 0 | 0 | 0 |
| waiting for acknowledgements | **114** | 0 | 2 | 0 | 0 |
| pacing, queues and admission | 9 | 8 | 11 | 10 | 12 |
| From a payload to its naming unit, p50 | | 539 | | 390 | 479 |
| From that unit to its checkpoint, p50 | 2,692 | 862 | 629 | 819 | 769 |

- **Under the 60 KB attack,** rounds no longer wait for liars. But forwarding timed out over 1,000 times a second at the onset, and 3,000 to 30,000 envelopes a second were requeued to the end.
- **Silent liars leave exactly q validators,** so a round takes the longest delay plus the slowest host's time, whatever the data plane. Separation adds about three such rounds to every attempt of a gateway. Honest validators accepted
  over 60,000 envelopes a second at the onset in all three runs, against the 40,000 offered.

**Wrong guess:** that 75 to 90 s of lead suffice for the start-up cache. Its training took 70 to 180 s on these hosts, and then competed with the validator.
