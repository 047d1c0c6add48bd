# Ordinary units, and a pacer for heavy ones

This continues [the link budget](link-budget.md), and replaces its rules for heavy, needed and suspected units.

## Problems

1. On 64 hosts, 21 mixed liars gave a worst window of 4 to 17 s and 21 frozen validators 1.7 to 4.7 s, against 1.8 to 2.7 s and 1.3 to 3.7 s for release 0.3.0.
2. Floods on 1 Gbit/s gave 6 to 22 s.
3. The unit limits carried 220,000/s, and at three rounds per second only the standard load.

## The cause of the first

A temporary trace logged, for every unit on every host, when it was created, synced, read, admitted and linkable. Following the unit that completed each quorum
backwards gives the critical path. With 21 frozen validators and the new limits, a round of 240 ms consisted of:

|Waiting for acknowledgements|Network, above its lowest delay|Its lowest delay|Signing and fsync|Everything else|
|---|---|---|---|---|
|140 ms|34 ms|26 ms|31 ms|8 ms|

A fifth of the honest units were heavy, some with 36 KB against a median of 63 KB, for four reasons:

- The frozen validators' last sizes, of 12 KB, stayed in the median.
- Two slow honest hosts were suspected, for 256 heights, which are a minute of slow rounds. No unit of theirs could be needed.
- A unit above 80 KB and twice that median was heavy, whatever the budget.
- A precedent needed q acknowledgements within two rounds.

Each wait made the next units larger, and so heavier.

## Decision

[The protocol](../docs/protocol.md#acknowledged-parents) has the rules. The limits are 32 MiB, 65,536 envelopes and 262,144 instructions per round, and no threshold depends on them.

|Change|Reason|
|---|---|
|Small is 40 KiB and 64 envelopes, from 5 KiB and 16|Standard units need no acknowledgement, which took 17% of the consensus thread|
|The median omits stopped creators|See above|
|Twice the median is light even for a suspected creator, up to 80 KiB|Slow hosts are suspected, and so is every forker|
|A delivered size lasts for tens of rounds, and ends a suspicion|It replaces the precedent, and keeps a flood's first units heavy|
|A pacer of 6 MB/s and 8,000 signatures/s before the acknowledgement|Liars with f + 1 honest recipients had their quorum at once|
|After fetches by more than f / 3 validators, every unit above twice the median is paced|Slow rounds otherwise raise the median until a flood is light|
|Credit for units that nearly all validators received directly|Without it, four honest validators with 24,000 signatures/s got a third of that|
|A needed unit must have passed the own pacer|A flood was needed whenever an honest host was 40 ms late|
|Units with many unknown gateways are paced without credit, and no longer postponed for 2 s|See the second cause below|
|Attestations are kept down to the floor|A paced unit is ordered over 24 rounds late. Every validator then checked it while the rounds waited|
|A creator that overflows its window is not read for 2 s, and a full window stops fetch requests|Dropped units had already crossed the link, and were then fetched again|
|No pacing of rounds by obsolete envelopes|The pacer bounds such floods. Ten validators had 55 rounds under one, from at most 40|

The pacer delays the acknowledgement, not the link. Validators therefore agree on what is linkable: a budget for links made one validator's unit wait for another's budget.

## Simulated results

`nauset-lab simulate --validators 22 --scaled-from 64 --profile atlantic --rate 10000 --payload-bytes 1250 --zipf-gateways 9000 --host-cores 3 --fixed-costs --processing-ms 3
--disk-bytes-per-second 300000000 --slow-hosts 2 --best-connected --link-bytes-per-second 125000000 --fault-at-seconds 3`, 6 to 8 s, seed 1. The p99 in ms; each row includes those above.
A star marks a run that was still getting worse, and whose slowest instructions are missing.

|Code|Full units to f + 1|Unattested flood|Seven frozen, three hosts five times slower, 12% more load at one validator|
|---|---|---|---|
|Only the new limits|Out of heap|Not run|2,096|
|The classification|9,461 (a)|8,527|1,557|
|The pacer, and the rule for needed units|Not finished|13,393||
|Credit|3,395* (a)|3,155*||
|One check at a time, no fetch with a full window, and two repairs below|2,883* (a); 3,141*|2,863*||
|Attestations down to the floor|1,249|869||

(a) The liars' links were unlimited.

Those floods are bounded by their signatures. Floods of large envelopes to f + 1 validators, mostly from a modified liar:

|Code|Full units of 30 KB envelopes|A third of that|`FLOOD`, which also requests units|
|---|---|---|---|
|A pacer of 20 MB/s|Under one round per second|Not run|3,432*|
|6 MB/s|5 rounds per second, then 2|Not run|2,071|
|And the rule for fetched creators|1,418|2,998|1,579|

Unattested floods that stay near the median had 757 ms at about twice its envelopes, and 1,420 ms at six times. Without the pacing of rounds by unchecked signatures the first had 685 ms.
A variant per peer had 778 ms and mixed lies 802 ms, against 749 ms before: 22 validators do not show the regression under mixed lies.

On processes, on five shared cores, `a953a657` had worst windows of 1,439 ms in `m4-flood.json`, 1,996 ms in `m4-flood-and-withhold.json` and 2,443 ms in `m4-flood-to-3.json`, one run each.

## Mixed lies had a second cause

The simulator shows it with 64 validators, the hosts' scenario, and three hosts three times slower. Liars link each other at once, so one deferred unit makes all their
units unlinkable, and every round then needs the slowest honest host. Release 0.3.0 completed its quorums with about nine liars' units. The deferred units were two flooders',
for about 100 ms each, and those of one liar with unknown gateways, for 2 s each.

|Code|Rounds from second 3 to 8|Waiting for linkable parents in the last of those seconds (ms)|p99 (ms)|
|---|---|---|---|
|No unit is heavy|27|Under 30|Out of heap|
|The table above|19|556|3,149|
|Needed units wait only 30 ms for expected ones|15|617|Not finished|
|Unknown gateways are paced instead|26|Under 30|3,831|
|Both|12, with a stall of 2 s|Under 30|5,025|

One seed each. The slow hosts are eight rounds behind at the onset, and the p99 depends on when they rejoin, so only the middle column is steady. With hosts two times slower,
the p99 was 1,375 ms before these two changes, and 1,373 ms if no unit is heavy.

## On 64 hosts

One run each. The clusters differ, and so do their slowest hosts.

|Code|Scenario|Worst window (s)|Note|
|---|---|---|---|
|Only the new limits|21 frozen|1.95|The trace above|
|`55155c2b`: a pacer of 20 MB/s|Mixed lies|6.3|38,541 refused; rounds waited 12 of 25 s for linkable parents|
|`8582b683`|Flood to 22; unattested flood; 1 Gbit/s|9.9; 6.8|2 to 4 rounds per second, waiting for units to arrive|
|And the wait of 30 ms|Mixed lies|2.4|1.1 s settled; 105 refused; 0.1 s for linkable parents|
|`8582b683`|21 frozen|1.4|664 ms settled; nothing refused; 0.1 s for linkable parents|
|`cf3154b3`: a pause of 6 s, since reverted|Flood to 22; unattested flood; 1 Gbit/s|Unfinished; 6.5|41,215 unfinished; 2.6 s settled, from 6.3|
||Flood to 3; 21 frozen; 1 Gbit/s|8.4; 1.2|391 unfinished; 746 ms settled|
|`8582b683` and the wait of 30 ms|A member at 40%, 300 Mbit/s|2.2|69,130 refused; 5 rounds per second|

Under both floods little was linked, but each flooder still delivered a full unit in every round, 10.7 MB in all. A window that had reopened accepted them as pending units, so nothing
was dropped and reading rarely paused.

Counting those as an overflow, and pausing for 6 s, made the flood to 22 collapse. When the pauses ended, up to 16 full units became linkable within a second, and honest units stayed pending for
1 to 1.9 s, until a paused connection or a fetch delivered such a parent. A pause also withholds the liars' acknowledgements from one validator, while another counts them. No honest peer was paused.

**The floods' main cost is the honest uplinks.** In the first seconds of both floods, 280 to 290 ms of a round of 400 ms was excess network delay of honest units of 200 to 400 KB, and none was a wait for
acknowledgements or parents. A host with a cap of 1 Gbit/s needed 300 to 450 ms for 63 copies of 250 KB. One slow round makes all units that large, they keep the rounds slow, and the flood is then ordinary.
The higher unit limits permit that state. Twenty-one frozen validators do not enter it on the same links; their onset is milder, and they take no copies. The flood to 3 was not traced.

On 300 Mbit/s the gateways had spread the load evenly, and 0.3% of the units were heavy. But sizes varied from 7 KB at the 10th percentile to 87 KB at the 90th, and the 63 copies of one of 64 to
128 KB took 140 to 220 ms more than the lowest delay. Rounds waited for those. Untried, for this and for the floods: limit a unit to what its creator's uplink sends in a fast round, or a little above its mean.

## Pacing rules that remain

Eight flood, withholding and slow-validator test classes pass without the pacing by unchecked signatures and by uncertified heights. Without the first, three simulated floods near the median had a p99 that was 10% lower,
22% lower and 7% higher. Both stay, because their gains were measured on hosts and their removal was not. Fork variants in one request were not built.

## Wrong guesses and failures

- A round was taken for a serial path of sending, hashing and syncing on the slowest host. Those took 40 ms of 240.
- BBR's pacing was suspected of adding a round trip to large units. Without faults, the median delay of a unit of 128 to 256 KB was 14 ms above that of a small one, and the same with CUBIC. Under mixed lies, though,
  the critical path had 52 ms of excess network delay per round, often over 100 ms for one unit of 100 KB. CUBIC was not tried there.
- The pacer alone made the unattested flood worse. A creator whose units lagged did not count as current, so its full units were light.
- A fetch of an old round was taken for catch-up and not reported, so a lagging flood earned credit.
- Halving a proxy's burst lowered one test's worst latency from 1,990 to 1,653 ms, and gained nothing with a heavy member. The cause was that average validators forwarded to liars, because
  f empty creators lower the mean load by a third.

## Limits

- Liars that stay within twice the median add as much as the honest load, which gave the 2,998 ms above.
- The pacer's rate suits 1 Gbit/s. Seven simulated validators on 20 Mbit/s still stall under a flood to three, if the liars' own links are faster. A lower rate would starve a lone busy member.
- Liars that acknowledge nothing, or report false fetches, deny credit. An honest creator far above the median then shares the pacer with their flood.
- Liars can still fill a downlink with duplicates, up to each connection's rate limit.
