# Staged payloads

This replaces [acknowledged parents](acknowledged-parents.md) and [ordinary units](ordinary-units.md) from protocol version 5 on. [The protocol](../docs/protocol.md#staged-payloads) has the rules,
[the host runs](host-runs-0.5.0.md) every run, and [the review](review-staged-payloads.md) what a second reader found.

## Problem

In release 0.4.0, liars that sent units of 60 KB to three validators slowed every round to 729 ms ([where the time goes](where-the-time-goes.md)). Their recipients linked those units, and everyone else had to fetch them
from three hosts. No threshold can tell such a unit from an honest one, and an honest creator whose unit is taken for a liar's had no way out.

## Options

On 64 hosts, `atlantic`, the standard load, one run each, in ms. These builds still had the gateways of release 0.4.0.

| Design | No fault, p50 / p99 | Cores | Silent censors, window / settled | 60 KB to 3, window / settled |
|---|---|---|---|---|
| Release 0.4.0 | 386 / 574 | 1.7 to 1.84 | 3,613 / 1,278 | 30,383 / 24,319 |
| Separate payloads, names trusted (unsafe) | 590 / 820 | 1.81 | 5,123 / 2,500 | |
| The same with BLS certificates | 730 / 1,030 | 2.21 | 6,515 / 2,193 | 6,600 / 6,100 |
| Staging, always | 669 / 1,024 | 1.80 | | 6,799 / 2,119 |
| **Staging on demand,** with the new gateways | 407 / 886 | 1.58 | 1,731 to 1,807 | 3,941 to 4,031 |

- **Certificates** cost 0.4 cores, above the limit of 0.3 that the plan had set, on hosts whose CPU time decides the round. They also change which entries a block holds, so a bug in them could lose or forge a payment, and activation cannot be undone.
- **Acknowledgements in units** need a slot table in snapshots, and were not built.
- **Plain acknowledgements** are not transferable. Liars show a quorum to one validator, which links, and the others wait for their own pacers.
- **Staging** keeps the payload in its unit, so blocks, storage, catch-up and the safety argument are unchanged. A second vote, as in Bracha's broadcast, makes the evidence reach everyone without a signature.
  Since nothing but speed depends on the votes, they need no fsync. The only new step that safety depends on is that a validator attests a unit whose payload it has checked earlier, under the full digest.

Staging adds three message delays, as rare certificates do. The unit still needs its payload for admission, but a validator that lacks it starts fetching two delays before any honest validator links it.

## Why on demand

Three rounds cost 0.2 s without faults, but 0.53 s with exactly a quorum, whose rounds take 174 to 192 ms on these hosts. With 21 validators killed, a payload then needed 1,446 ms to its checkpoint, of which 906 were ordering.
So separation of any kind made crashes and silent censors worse than release 0.4.0, and those are the likelier faults. A failover has to fit two such attempts into 3 s.

A liar can always demand staging, so the worst case is the same as with permanent staging, plus the onset: up to two rounds of withheld units, or one burst of the pacer, once per demand.

Simulated with 22 validators, two of them slow: `--scaled-from 64 --rate 10000 --payload-bytes 1250 --zipf-gateways 9000 --host-cores 3 --fixed-costs --link-bytes-per-second 125000000`, seed 1, p50 / p99 in ms.

| Change | 7 crashed | Unstaged, 160 KB to 1 | Unstaged, full units to 8 |
|---|---|---|---|
| Version 4 | 594 / 840 | | |
| Staging, always | 897 / 1,173 | | |
| On demand; validators may disagree for 16 rounds | 631 / 860 | 2,740 / 4,059 | |
| For one round, and no grace for a withholder | | 995 / 1,464 | 4,386 / 5,844 |
| The pool is paid before a unit passes, and its backlog causes the demand | 631 / 860 | | 978 / 1,456 |
| Units near the demand's start get votes | | | 1,684 / 2,562 |

The last row costs time, and is kept. Without it, honest creators whose burst had caused the demand stayed unlinked for `gc_depth` rounds: four busy validators of 16 finalized 600 of 96,000 instructions.

On one idle machine without faults (M1), alternating with release 0.4.0, the p99 was 616, 695 and 596 ms against 912, 431 and 645. The p50 was 281 to 286 ms against 283 to 311. Nothing was refused or staged.

## Smaller choices

| Choice | Evidence |
|---|---|
| Votes leave with other packets, or 56 ms after the last flush | A delay of 13 ms doubled the writes among 22 validators, and the slow hosts fell behind for good. With 7 crashed, 35 ms gave a p50 of 897 ms and 55 ms gave 980 |
| A creator waits for q confirmations, not q holders | It would save up to a round, but liars could then put the slowest honest pacer on the rounds' path. Not built |
| A demand ends at a round, not after a time | With durations, liars could renew a short demand, and so keep every validator unsure whether the others still enforce it. A demand of 10 s also ended during mixed lies on hosts, and the second onset gave 4.6 s |
| Relays to lagging peers cause no demand | At first they did, and every cold start on hosts staged for 60 s |
| One unit counts for at most a quarter of the relay limit, and the line drains over several rounds | The first units after a demand had four rounds of envelopes. Peers fetched the largest from early recipients, which caused the next demand within 1 s |
| A relay counts a quarter unless its recipient reports the creator for omitting it | On 300 Mbit/s, late honest copies caused demands without any liar, and votes then queued behind payloads: 7.0 s with 21 killed, against 4.1 s in release 0.4.0 |
| Keys have 16 bytes | The creator picks both payloads, so 8 bytes need only 2^32 hashes |
| Unstaged units get votes only after a restart, near a demand's start or in a stall | With votes at any time, unstaged units sent to 22 gave 12.9 s on hosts, because 21 validators fetched them within the round |
| Unchecked signatures no longer pace rounds | Under an unattested flood, the slowest host's backlog took 172 ms of each round of 444 |
| The pool takes 32,000 checked signatures a second | At 10,000, four busy validators with 24,000 finalized under half of their load |
| A withholder's payloads are bounded by the median | Seven validators on 20 Mbit/s, flooded to f + 1: 17.3 s before, 2.6 s after. With withheld headers too, 15.7 and 7.2 s |

## Failures and wrong guesses

- That the pool could follow the unit limit alone. With small limits it starved three busy honest validators.
- That one oversize payload at a time, and a fetch timeout from the last transfer, would help narrow links. Together they gave 5.4 and 4.3 s in the two runs of the last row, and were dropped.
- That a validator could tell a withholder from an accused honest creator. A payload needs f + 1 honest holders, so f validators report it, and so can f liars. A report therefore only lowers a share.
- That the pool could follow the measured uplink. A light or stalled host measures a small part of its link, and with exactly a quorum it would throttle every busy creator. Not built.
- That relaying as much as the cluster's load is a safe limit. Slow rounds raise the load per round, so on narrow links it was never reached.

## The decision to ship

The condition was that version 5 beats version 4 under attack, in alternating runs. **It does so in the worst case, but not attack by attack.** These are the worst windows in seconds of
[the third series](host-runs-0.5.0.md#third-series-the-decision-on-staged-payloads), on the same hosts. *Reports* is what would ship instead: version 4's rules with the withholding reports.

| Attack | Version 5 | Version 4 | Reports |
|---|---|---|---|
| 60 KB to 3 | **3.4, 3.6** | 26.6 in the second series; it lasts, and 30% are refused | 5.0 |
| 60 KB to 11 | **2.9, 2.9** | 8.0, which lasts | 12.1, which lasts |
| Mixed lies | 7.4, 7.8 | **4.1,** 8.7 | 6.5 |
| Full units to 22 | 8.7, 9.1 | **2.5, 2.6** | |
| Unattested flood | 4.2 | | **2.7** |

Staging ships, because the liars choose the attack. Version 5's misses are onsets, after which the p99 falls below 5 s; the others' worst cases last for as long as the liars like.
That criterion was chosen after the runs. An earlier one, that mixed lies must not be worse than in version 4, is not met. Against the reports, the margin rests on one run.

Staging changes no unit or block, so a later release can drop it without touching stored data. Independent tests found several ways in which one liar could slow or stop it, or fill a log, and no safety bug.
The last fixes have had no such test, and 2 of the last 30,400 seeds still fail a bound on its memory.

## Limits

- **On links of 20 Mbit/s with the default unit limit, version 5 is slower than version 4 under a withheld flood,** which took 0.5 s there because those liars overflowed their windows and were never linked. One confirmed payload of 700 KB
  stops such a cluster for 1 to 2 s. Only a `max_unit_bytes` that suits the link bounds that.
- The first limit was measured before the withholding reports. With them, the simulated M4 takes 0.7 s, but the tests on 12 Mbit/s still fail: mixed lies give 18.2 s, against 12.5 s in release 0.4.0.
- A creator that restarts twice within 200 rounds, with full payloads staged each time, fills its peers' windows until the first ones expire.
- A creator that stages an identical payload twice within 96 rounds can be taken for a reuser by a peer whose votes trail (by reading).
- Liars can report every honest creator as a withholder. A lone busy one among idle ones then has one payload open at a time.
- f liars can request each payload once from every honest validator, up to 32 MB/s.
- A resent envelope is not compared with staged payloads, so more resends enter two units while staging is on.
