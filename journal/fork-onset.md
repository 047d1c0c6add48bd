# The onset of forks and mixed lies

## Problem

On hosts, the worst 10 s window had a p99 of 10.5 s with 49 mixed liars of 150, 3.7 s with 21 of 64 on `global`, and 2.8 s with 21
forkers. The hosts were saturated for 7 s. The simulator showed about 1.2 s on `atlantic`, because it charged no CPU time.

## Method

`simulate --host-cores 2 --processing-ms 10 --payload-bytes 300 --warmup-seconds 1 --fault-at-seconds 2 --lies-from` a file of
`scenarios/targets`, with 64 validators. Each figure is one run's p99 of the first 2 s, in ms. The model includes measured CPU time, and the
machine was busy: nearly equal builds gave 3,530 and 4,020 on `global`. The builds also include other work on fetching.

The model gave 3.4 s where hosts gave 3.7 s, but only 0.9 s for 21 forkers where hosts gave 2.8 s, and 3.6 s at 150 validators where they
gave 12.5 s. It lacks the load, gateways' failover, the compiler and slow hosts.

## Kept

| Change, cumulative | 21 forkers | Mix | Mix, `global` |
|---|---|---|---|
| One search for invalid shares at a time, in sums of six (the baseline) | 1,177 | 1,769 | 3,448 |
| Attestations wait for the next unit; silent verifiers leave after 0.3 s; parent lists are pushed; fewer requests; a proof is verified once, and certificates in batches | 861 | 1,921; 1,774 | 3,530; 4,020 |
| Every recent variant is pushed, and only pushed ones are awaited | | 1,753; 1,751 | 3,155; 3,276 |
| A copy's signature is checked before an envelope is held | | 972; 1,039 | 2,170; 1,502 |
| A quota of variants, and alerts only on demand | 747 | 903 | 1,547 |
| Variants with one payload share their verdicts | | 786; 954; 966 | 1,822; 1,476; 1,771 |

The parts of the second row were not measured apart. Together they cut the writes under the mix from 1,478 to 1,062 per second, and from
1,184 to 673 on `global`. The share search was counted, not timed: every open block used to repeat it, at 101 pairings for 150
validators. The last row cannot show at the simulated load; on hosts, the block after 21 forks waited about 1 s for signatures.

**A wrong guess.** The mix's tail was put down to forks, and then to honest units that stayed pending. A trace of the slowest
instructions showed neither. One liar's unsigned claims on the next sequence numbers held them for a whole block latency.

**Why a quota.** The first plan kept alerts in series and made them cheaper, since liars can force them anyway. On 150 hosts that gained
nothing: 12.5 s. The slowest hosts muted a forker up to 0.9 s after the median, and an alert passes through its sender three times.

**Why alerts remain.** Liars can fill one validator's quota with f times what it may relay. A larger quota for relays gives liars more too,
so without a transferable permission the bound grows with each hop.

**Cost.** An alert may now list several variants of a unit. For rounds that exist, a lying sender can get up to 500 + 8 n units per forker
certified, against 500 before. Liars who exceed a quota cause two requests and an alert in series, once each per fork.

## On hosts

One run each, with the quota and other work: the worst window was 4.6 s at 150 validators, and 2.2 s with 21 forkers of 64. At 150, the
median of the worst second was 2.3 s, and about seven honest hosts lagged. The one examined had lost a core to other virtual machines.

Another run with 21 forkers stopped for 7 s. One validator was 35 rounds behind after a flood, and the muting made every quorum need it.
Its quota ended three rounds above the certified height, below the fork, so it refused every variant, which cost about 2 s of the stop. The
limit now follows the peers' pending units and the proof.

A profile at 150 showed over 40% of the consensus thread in the fetcher's polls and in parent lookups. Each parent is now looked up only
until it is satisfied. Neither change was timed by itself.

## Dropped

| Change | Mix | Mix, `global` | Compared with |
|---|---|---|---|
| For 2 s, link a descendant of a variant that its holder did not push only after a wait of 250 ms | 1,311; 1,383 | 2,695; 3,057 | The fourth row |
| A peer that has supplied a withheld unit replaces a silent relay at once | 830; 1,122; 1,300 | 1,534; 1,620; 1,431 | The last row |

The first probably failed because honest units had such ancestors too, so the wait often expired.

## Still open

- Colluders' units link variants that only they hold. Each one that an honest validator links first costs the others a fetch, for three to
  five rounds after a fork. A peer has one open request, so several such variants at one holder are fetched in series.
- Withheld units with silent relays cost a round trip in each of the first five rounds.
- A head candidate with few supporters stayed undecided for up to seven of these slow rounds.
- Variants with different full payloads are checked by every validator, up to the batch limit of eight units per forker.
