# A fault's onset: relays, failed sources and fork variants

**Problem.** With 21 mixed liars on 64 hosts, blocks fell from 18.5 to 7 a second and stayed at 11 (prototype runs). Each quorum waited for
the fetch of a withheld unit, and a fork cost several round trips in series.

**Decision.** Subscribe to late creators at two relays, remember the peers that supply nothing, push and fetch fork variants in parallel,
and link a proven forger only after 3 s. `avoids_late_parents` is removed.

Figures are in ms, from `./nauset-lab simulate --profile ... --processing-ms 6 --warmup-seconds 2 --fault-at-seconds 2`, one seed and 2 to
9 measured seconds. *Onset* is the p99 of the first 2 s, and a pair is the later p50 / p99. The simulator charges no CPU time, and the onset
varies by about 15% between seeds.

## Result at 64 validators

| Fault | `atlantic` before: onset; settled; block | After | `global` before | After |
|---|---|---|---|---|
| None | | 272 / 345; 50 | | 641 / 780; 111 |
| `withhold` | 801; 464 / 576; 75 | 588; 323 / 511; 53 | 1,530; 983 / 1,176; 152 | 1,352; 705 / 907; 112 |
| `fork` | 1,123; 444 / 485; 80 | 840; 446 / 488; 79 | 2,073; 945 / 1,039; 167 | 1,574; 948 / 1,038; 167 |
| Nine actions, one per liar* | 983; 385 / 464; 69 | 698; 301 / 371; 52 | 1,881; 770 / 964; 137 | 1,548; 686 / 846; 121 |
| All 19 actions, with 19 silent relays | | 1,248; 327 / 556; 62 | | 2,938; 820 / 1,211; 156 |

| Onset of other faults | `atlantic` | `global` |
|---|---|---|
| `forge`, `forged_copies` | 806, 788 | 1,754, 1,771 |
| `split_votes`* | 790 | 1,089 |
| `fork_bomb`*, `staggered_fork`* | 582, 498 | 1,315, 1,171 |
| 11 `withhold` and 10 `silent_relay` | 551 | 1,207 |
| `unordered_copies`*, `flood`* | 465, 372 | 994, 792 |
| `bad_shares`, `false_response` | 373, 349 | 880, 778 |
| 21 best-connected killed*; with 1% loss* | 496; 968 | 2,351; 1,797 |

Starred rows predate the changes under "Fork variants" other than the push. Frozen validators settle like killed ones.

## Relays

31 validators on `atlantic`, 10 of them withholding:

| Honest recipients | No relays | Relays | Relays and `avoids_late_parents` |
|---|---|---|---|
| 3, changed every 64 rounds | 451 / 642 | 306 / 508 | 365 / 474 |
| 3, every 12 rounds | 487 / 664 | 379 / 548 | 452 / 634 |
| 3, every round | 448 / 566 | 349 / 450 | 424 / 472 |
| Half, every 64 rounds | 386 / 615 | 306 / 466 | 314 / 472 |
| Half, every round | 370 / 470 | 309 / 404 | 402 / 465 |

The parent policy raised every median, and lowered the onset in only two of the five cases. Changing recipients were expected to defeat
subscriptions; they do not, probably because a relay also forwards what it has fetched.

A prototype had three slots, which liars could all hold by being first now and then. Now only the faster of two keeps its slot.
With 22 validators, 4 MB/s of load and links of 9 MB/s, withholding gave 2,557 / 3,207 without relays and 763 / 1,004 with them, at 5.9 and
6.0 MB/s sent; no fault gave 528 / 707. Flooders that also withhold saturate such links either way: 16 and 13 s at the median.

## Failed sources

Relays alone made another attack the worst: colluders link the withheld units, so their own arrive first, and then supply nothing.
Each was asked in turn, and held a relay slot for a trial. Onset at 40 validators:

| Silent relays among 13 liars | Without the memory of failures | With it |
|---|---|---|
| 6 | 1,591 on `atlantic`; 2,969 on `global` | 693; 1,603 |
| 9 | 2,129; 5,025 | 888; 1,911 |

## Fork variants

Pushing a certificate with its variants lowered the onset of `fork` from 1,682 to 1,471 (31 validators, `global`). The 19 mixed actions
then showed a further chain: honest units link colluders' units, each of which cites another variant, and all peers were asked about the
same one. Onset at 64 validators, each row adding a change:

| Version | `atlantic` | `global` |
|---|---|---|
| Relays and the push | 1,919 | |
| Failed sources | 1,492 | 3,461 |
| Peers are asked about different pending parents | 1,259 | |
| A request for a parent list names the forkers | 1,154 | 3,239 |
| Replies add forked parents; failed sources are asked later; no drain period after short stalls | 1,085 | 3,037 |

On `global` that is still near 3 s: three waves of forks each cost a proof, an alert and a certificate over round trips of 330 ms.
One seed had 3,993, which looked like a lost share. It was a vote that the coin left open for 22 rounds.

| Dropped, each alone, two seeds | `atlantic` | `global` | Fetch requests |
|---|---|---|---|
| No change | 1,186; 1,429 | 2,578; 2,414 | |
| At most two open requests per anchor | 1,165; 1,345 | 2,834; 2,660 | 7 to 14% fewer |
| Push every variant that any admitted unit links | 1,179; 1,432 | 2,609; 2,871 | Equal |
| Ask a failed source once per second | 1,210; 1,230 | 2,486; 2,678 | 11 to 17% fewer, but an honest peer can be marked too |

On 64 hosts, the worst 10 s of that mix had a p99 of 7.4 s before the failed sources, and 3.2 s after all these changes and others in the
client. A second run had 3.6 s. At its onset the consensus thread used at most 0.4 cores on three sampled hosts, and a profile in the simulator
showed no dominant cost in it. The compiler used about 0.8 cores, and each of the three had one collection of about 0.4 s of CPU time, at a
different moment. Every round waits for whichever of the 43 is paused.

## Proven forgers

One link orders a forger's whole unverified chain, and any honest validator that was 200 ms late caused that link. On 7 real processes
with two forgers and a pause of 0.4 s, p99 was 4.2 s, and 1.2 s with a wait of 3 s (one run each, on a busy machine). A long wait alone
would stall after each muting, because a validator that counted the forker in a quorum may have skipped that round. So a unit that another
creator has linked needs no wait. A colluder can use that to have the chain ordered, as it always could.
