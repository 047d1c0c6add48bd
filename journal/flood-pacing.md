# Pacing rounds under a flood

## Problem

With 21 flooders on 64 hosts and independent gateways, the worst window had a p99 of 7.3 s, and 40,000 instructions were refused. The
hosts' samples showed two causes:

- No round ended for over a second at the onset, while the consensus thread was busy. Each flooder's first fetch request made it search 32
  rounds and read them from the log. A profile with 150 hosts and four flooders had that search in a quarter of the second's samples.
- Rounds then ran 11 heights ahead of the checkpoints, instead of 4. Only the rule on uncertified heights slowed them, and it needs nine such
  heights for a round of 150 ms.

## Decision

1. A fetch reply omits the units that the requester's own fresh unit links, and their ancestors.
2. The round interval is at least 1 ms per 10 unchecked signatures. A flood is bounded per round, so slower rounds admit less of it.
3. Miss scores decay over 32 heights instead of 256, with an eighth of the tolerance, so validators that stop attesting leave the ring sooner.
4. Units that are ordered without enough attesters are checked in ring order. In batch order, all validators did the same work at once.

## Measurements

Timed simulation with CPU costs: 22 validators with 1.2 cores, 10,000 signatures/s, and a limit of 6,144 signatures per round, which is
about the lab's flood on hosts. One run each on a busy machine.

| Cumulative | p50 (ms) | p99 (ms) |
|---|---|---|
| Before | 2,652 | 4,118 |
| 1 and 2 | 1,588 | 2,641 |
| And the lower tolerance of 3 | 1,307 | 2,123 |
| Variant: 1 ms per 5 signatures | 1,416 | 2,271 |
| And 4 | 1,219 | 1,739 |

With 10,240 signatures and the interval capped at 300 ms, 2 alone lowered p99 from 6.1 to 4.1 s, and adding 1 gained nothing (4.8 s). The
simulator's code is compiled, so it does not show the cold search.

| 64 hosts, one run each | Worst window (s) | Settled p99 (s) | Refused |
|---|---|---|---|
| Before | 7.3 | 3.0 | 39,936 |
| Only `max_unit_envelopes` 128 in place of 512 | 3.3 | 3.3 | 0 |
| 1 to 4 | 2.1 | 1.3 | 0 |
| 1 to 4, with 192 envelopes and 160 KiB | 2.2 | 1.3 | 0 |

In both last runs, eight slow hosts skipped rounds, for up to 2.5 s. By reading, they still checked the units of blocks that they had
downloaded, and the interval had no limit. Both are fixed; a scripted test shows it, and these runs precede the fix.

## The unit limits

The lab's flooder repeats merged envelopes, so by the verification time about 125 fill its unit, not 512. That is why the envelope limit
seemed not to matter [earlier](flooding.md). An attacker would use small envelopes. The default was therefore lowered to 12,288 / n (`275a637`), at which a quorum's units
hold about one envelope of each of 9,000 gateways. The byte limit rose to 10 MiB / n: batched envelopes at 250,000/s filled the median unit to 80%,
and the two busiest members were refused. [The overload](overload-onset.md) was measured with both.

| Gateway model, p99 in ms | 512 envelopes | 192 | 128 |
|---|---|---|---|
| 21 killed on `global`, settled | 1,220 | 1,220 | 1,250 |
| After a power loss, settled | 840 | 840 | 860 |
| Lies with rounds of 700 ms, worst window | 5,730 | 5,930 | 7,050 |

The cost: envelopes that do not merge fill a unit sooner. The queue model, whose gateways neither chain nor spread, refuses the standard load
in rounds of 140 ms with the lower limit. With chains it refuses nothing in rounds of 215 ms.

Eight overload tests failed for that reason, and were at first pinned to the old limits. An independent check called that weaker, and no host
run had shown a gain, so the default is 32,768 / n again and the tests use the defaults. Two fairness tests then missed by 2 and 3 envelopes,
because runs of 16 KiB no longer divided the larger unit; runs now have 20 KiB. The host runs of `22e0286` and `043a182` precede both changes.

## Rejected without building

| Option | Reason |
|---|---|
| Do not link a creator that is far above the (f + 1)-th busiest | One colluder with small units links the others. With f flooders that reference is the busiest honest creator, and a lone busy validator needs a floor, so the rule would be no tighter than a limit of 12,288 / n. |
| Do not check such a creator's units in advance | They are ordered anyway, and every validator would then check all of them. |

## Still open

- The window target of 2 s is missed by 0.1 to 0.2 s.
- A flood of small envelopes has not run on hosts. With 12,288 / n, the simulation gave a p99 of 3.1 s at 1.2 cores, and 1.6 s at 1.8.
  The default admits 2.7 times as many signatures, so such a flood probably breaks promise 4 on four-core hosts.
- A flooder that asks for units which it has not linked still draws the whole fetch budget of 32 MB/s. The lab's flooder does not.
- The consensus thread uses 0.4 cores instead of 0.22, also for some seconds after the flood. The pending units with invented parents are the
  probable cause.
