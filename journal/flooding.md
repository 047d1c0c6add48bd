# Flooding

In the `flood` action, f validators fill every unit with validly signed envelopes, and send fetch, block and snapshot requests
and invented attestations without pause. All runs: four-core hosts, `atlantic`, 40,000 instructions per second. The target is a
p99 of 1.5 s.

**Decision.** All requesting peers share one serving budget, verifiers that attest nothing are replaced, rounds wait for
signature checks, and a full round is 10 MiB and 32,768 signatures. [Flood pacing](flood-pacing.md) continues this entry.

## First attempts, 64 validators

| Design | Result |
|---|---|
| A token bucket per peer, refilled by the clock, served on the consensus thread | The cluster stalled for about 100 s. No safety violation. |
| Only each peer's latest request is kept, and the time spent on it is charged | p99 5.6 s, 3.8 s after the onset, 2,609 instructions refused |
| The same, with `max_unit_envelopes` 256 in place of 512 | p99 4.5 s, 3.7 s after the onset, 3,679 refused |

**The stall.** On a slow host the buckets refilled while the replies were built, so one consensus step took 20 s. With
exactly q honest validators, the slowest sets the pace of all. The simulator charges no CPU time and could not show it.

**A wrong guess.** The remaining cost was first put down to signatures. The counters of the third run disagree: verification
used 0.8 cores. An honest validator sent 74 MB/s against 16 without the attack, because each of 21 flooders had a budget of its
own. The blocks read for them grew the heap, and a collection that copies into untouched pages took up to 850 ms on these hosts.
Every round waited for whichever validator was paused.

## Second attempts, 22 validators

The unit limits scale with 1 / n, so a round holds as much as at 64 validators. Each row is one run of 25 s, and all have these
three changes, which were not measured one by one:

- `ServingBudget`: indebted peers share one repayment rate, for fetches and for blocks.
- The search for a request's ancestors examines each slot once, not once per child.
- [Verifiers that attest nothing](signature-verification.md#shared-verification) leave the ring.

| Round limit: bytes, envelopes | p50, p99, settled p99 (ms) | Worst member (ms) | Mean GC pause (ms) |
|---|---|---|---|
| 16 MiB, 32,768 | 999, 1,925, 1,442 | 3,673 | 69 |
| The same, with ZGC | 1,116, 5,219, 2,221; 414 refused | 8,935 | 0 |
| 16 MiB, 16,384 | 871, 1,926, 1,545 | 4,947 | 59 |
| 12 MiB, 16,384 | 730, 1,270, 1,154 | 1,919 | 45 |
| 8 MiB, 16,384 | 548, 1,378, 762 | 1,728 | 29 |

Bytes matter and the envelope limit does not: at about 45 MB/s from peers, the hosts' networking leaves no idle core, and rounds
slow until the traffic fits. So only the byte limit was halved. Its cost is that one validator carries at most about 400
instructions of 300 bytes per round, and a busier one must rely on gateways to spread.

The envelope limit stayed, because halving it made the overload model refuse the standard load in rounds of 140 ms or more.

## Rejected without building

| Option | Reason |
|---|---|
| Skip envelopes that are already final | The lab's flooder repeats envelopes. An attacker would sign new ones, so the figure would describe the lab and not the system. |
| Link a creator only weakly while it exceeds its share | One weak link orders the creator's whole chain, in one large batch. |
| A limit in bytes per second, from header timestamps | It keeps large units in slow rounds, but a rate low enough for f flooders caps the cluster near 230,000/s, and parent choice would have to judge clocks. |

## Result and cost at 64 validators

| Run | Result |
|---|---|
| Flood, with pending units kept while the quorum round advances | The flooders' future units stayed pending until their rounds came, which proved forks. Two slow hosts were by then up to 37 rounds behind, and once the flooders were muted every quorum needed them: p99 10.9 s, 364,552 refused. Their fetches had probably filled their own links with duplicates; that is not confirmed. |
| Flood, with only reached rounds kept | p99 1,881 ms, 1,292 ms settled, worst member 3,511 ms, 1,361 refused. Hosts use 3.4 of 4 cores. |
| 21 killed, then 1% loss | 5,501 refused, against none with 16 MiB. A site's last validator held 861 gateways, more than its units carry. |
| The same, with gateways spread over at least n / 10 validators | None refused. Settled p99 about 700 ms, against 650 ms in the run before. |
| 21 killed on `global` | 3,283 refused and 1,585 ms settled, against a target of 1,400. Rounds are longer there, so the smaller limit is the likely cause; 16 MiB was not run. |

Not tried: a fetch delay that grows with the time that replies take, and a unit limit that depends on the round's duration.

## The onset

A profile of an honest validator in the first 3 s of mixed lies, with 13 validators, showed three quarters of the consensus thread's
time in encoding block replies. The buffer doubled up to 4 MiB, and G1 put each large array on untouched pages. Replies are now
encoded on the worker, in a buffer of their size, and 8 MiB regions make them ordinary objects.

| Version, one run each on a machine with slow page faults | p99 of 8 s (ms) |
|---|---|
| Before | 3,363 |
| Encoded on the worker | 2,133 |
| And 8 MiB regions | 1,683 |

**Alternating runs on a quiet machine did not confirm a gain.** The p99 in ms, `0f3311a` against `3c90f9c`:

| Scenario | Before | After |
|---|---|---|
| `scaled/flood.json` | 2,933, 1,273, 1,253 | 1,030, 1,291, 1,481 |
| `scaled/mixed-lies.json` | 974, 1,074, 1,016 | 1,013, 1,002, 973 |

The one slow run was that machine's first flood. The guess is that only the first use of a page is slow, as on a new host. The change
stays because it takes work off the consensus thread. What remains at the onset is signature verification.
