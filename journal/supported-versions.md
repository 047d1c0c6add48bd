# Which versions a release supports

**Problem.** Every genesis meant protocol version 1, and a new cluster left it through a signed `activation.json` in its first second. So production ran
version 3, while 39 of 41 scripted test classes, all timed runs and 60% of the random seeds ran version 1. Three peer versions had branches in eight classes, and
one constant, that of cancellation tags, gated three unrelated behaviors.

## The first version of a cluster

| Option | Result |
|---|---|
| Every test activates the newest version first | Each test pays for an epoch change, and every validator must vote in version 1 for ever |
| Redefine existing genesis files | Their stored blocks would be parsed under other rules |
| **The genesis names the version** | Chosen. Format 2 adds two bytes to the cluster ID's input, and format 1 means version 1, so no ID changes. It deletes the activation file, its ceremony document and its configuration key |

A block of epoch 0 had been stored without its rules. That record type now means version 1 only.

## What stays

A validator votes in versions 3 and 4, and connects to peer versions 3 and 4. It follows epochs of any version, because an empty validator of an old cluster starts in epoch 0.
The parsing rules of versions 1 and 2 therefore stay.

A validator that is upgraded too early must leave its files to the earlier release, so the check runs before the store opens. Refusing whenever the newest known epoch is old would
also stop an empty validator, which knows only epoch 0. So the check also needs a block in the log. A lagging validator with old blocks is refused too, and passes with imported proofs.

Validators count the clients that do not name the newest version. Refusing an activation for them would give any gateway, and any lying validator, a veto, so `approve` only warns.

## What the new default uncovered

19 of 968 simulation tests failed. The guess was that version 3's block time would break some. None did:

- 12 used old peer versions. Six of those, in `AlertDurabilityTest`, used a peer of 0.1.0 only to keep the quota of variants closed, and now use an unconfirmed recovery.
- Four activated a version that was no longer new.
- Three depended on the beacon, which changes with the cluster ID. `CatchUpTest`'s rejoining at a snapshot failed for 2 of 40 combinations of seed, case and version, and
  `SlowLinkTest` received 18.1 MB where it allows 18.0.

The first was a bug. A validator held units whose parents were missing, so it was stalled, not downloading, and only a downloading one could skip to a near snapshot. It asked for one
74 blocks behind, when it had already dropped that snapshot's next rounds. A stalled validator that is far behind and drops units now asks at once. All 80 combinations of 20 seeds and four cases then passed.

Version 4 changed the cluster ID again, and two more limits turned out to be fitted to one beacon. `BacklogFetchTest` sampled a lag once and allowed 4 rounds; over 8 seeds it oscillates between 0 and 6 in version 3, and
0 and 7 in version 4. `FloodPacingTest` allowed 6 uncertified rounds; the maxima of 8 seeds were 9, 7 and six times 6. Both now apply the old limit to the median of five seeds, including the old one, and a wider limit to the worst.

Installing a ceremony of 0.3.0 with this release wrote a genesis of format 1 with the new field, which 0.3.0 then refused. Format 1 is now written without it.

## The pause of HTTP payments

`scripts/test-upgrade` reports the longest interval without a receipt around the activation. Each journal had four pending payments. The machine was saturated by other work, and the JVMs had no start-up cache.

| Switch | Pauses in seconds | Target |
|---|---|---|
| PostgreSQL, with the standby started beforehand | 1.5, 2.2, 3.4 | 10 |
| SQLite, by a restart | 6.5, 9.4, 9.5, 16.2, 17.9 | 10 |
| PostgreSQL, by a late restart | 10.0, 13.3 | |

In the restart of 9.5 s, the new instance took the journal 8.1 s after the activation and was active 0.9 s later, so stopping and starting the processes is the cost. An idle machine was not measured.
