# Catching up for less than following costs

## Problems

1. In a prototype run on 64 hosts at 180,000/s, one slow validator fell into catch-up and stayed there until the load ended.
2. Behind a link of 1.5 times the payload rate, a validator that paused for 5 s never caught up.
3. `Synchronizer` had no named state, and three of its rules could be removed without failing a test.

The cause of the first was found by reading, not on hosts. From 24 blocks behind, a validator stopped deciding and downloaded every block.
It still received, checked and logged every live unit, so each payload crossed its link and its disk twice: about 128 MB/s against a disk
limit near 100. The store's backlog then paused the downloads. A block of 8 MB also took four requests and more than the 600 ms after
which it was requested from a second peer. Whenever the lag did close, six backfill downloads opened it again.

## Steps

The test for the second problem has four real processes, 300 KB/s of payload, a link of 450 KB/s and a pause of 5 s, on a busy machine.

| Step | Result |
|---|---|
| Download only up to the first height that held units decide; received bytes extend a request's timeout; late replies are used | In simulation, with an even load, current after 4 s and complete after 13 s. **On real processes it still failed:** 125 to 325 blocks behind for 100 s. |
| Also request nothing above the q-th highest status while several sources' replies are slow | Current and complete at 20, 30 and 30 s in three runs, sampled every 10 s |

The wrong guess was that the simulated load resembled the real one. The paused validator's gateway had moved to one peer, whose connection
then needed 142 KB/s. With one download beside it, that connection's share was about 120 KB/s. Its units queued up, looked missed and were
downloaded as blocks, which kept them queued. A status travels behind its sender's units, so the statuses show how far the units have
arrived. A liar can send low statuses too, so the rule also needs evidence that the own link is slow.

Each rule was then removed by itself from `CatchUpTest`, which now has that skew:

| Removed | Effect |
|---|---|
| The limit at the q-th status | Not current after 40 s, for all four outage lengths |
| The timeout's extension | Blocks are requested twice, for all four |
| Deciding from held units | Blocks are downloaded whose units had arrived |
| Keeping attestations for pending units | The signatures of the held rounds are checked locally |
| Not deciding until the downloads reach their target | The signatures of the missed rounds are checked locally |
| The second request for the next block; the pause at the store's backlog | Each fails its own test |
| Not attesting to rounds below the catch-up height | None, because those units are now attested already. Deleted. |

## That was not enough on hosts

At 220,000/s on 64 hosts, 11 validators fell behind in the cold start and never rejoined. They downloaded at about half of the cluster's
rate, installed a snapshot whenever they were 74 blocks behind, and lost again. By estimate the pending units held 13 to 20 rounds, and
always the oldest, so the rounds after a snapshot were missing. The wrong guess had been that held rounds and downloads together outrun the cluster.

A snapshot whose following rounds are held needs no download at all. `CatchUpTest` reproduces the case with 13 validators, 13 rounds of
pending units and downloads at half the rate. In its first form, with four outages of a stopped validator:

| Code | Outages after which it signs within 4 s |
|---|---|
| None of the three changes | 0 of 4 |
| All three | 4 |
| Without dropping the rounds below the nearest snapshot first | 1 |
| Without requesting that snapshot as soon as a peer has it | 0 |
| Without twice the space for pending units while the DAG lags | 0 |

A round now also counts as held with half of its envelopes attested, because under overload many units lack attestations everywhere. That
change is by reasoning only. A variant of the test then showed that the bytes of a lost reply extended its timeout by up to a minute.

Requesting every new snapshot made the slow-link test fail in one of two runs, presumably because backfill then fetched blocks whose units had
arrived. It now happens only after the pending units have overflowed. A trace also showed downloads of rounds that were held but had a few unattested
envelopes; up to 256 per round are now checked instead.

One of five runs still failed. In the trace of a slow run, a fetch reply delayed one peer's statuses until its claim expired, which
switched off the limit at the q-th status. That limit now uses each connected peer's last status. One of six failed after that: a relay
subscription took 88 KB/s of the spare 120, because nothing cancelled it while fetching paused. Pausing now cancels the relays.

A review found that a liar could hold the snapshot request for 72 s by sending 20 KB/s of other frames. Outside backfill, received bytes now
earn more than 1.5 s only while several sources are slow.

## Restarts on hosts

In the promise check, 6 of 16 restarts voted after 10 to 16 s. The logs divide that time as follows.

| Stage | Seconds | Change |
|---|---|---|
| JVM start and log replay | 2.3 to 3.7 | None |
| The snapshot | 0.6 to 1.4; once 4.6 | A second peer is asked after 600 ms of silence |
| 30 to 50 blocks after the snapshot, in cold code | 2.5 to 4 | The next snapshot replaces them if it skips 24 more missed blocks than held ones |
| The units of peers that had connected later | Under 1, or 2 to 9 | [Backlog fetch](backlog-fetch.md) |

In one later run without liars, six restarts voted after about 6 to 9 s. The changes were not measured singly on hosts. In cold starts on hosts
shared with a load generator, 2 to 4 validators of 64 fell over 24 blocks behind, and one downloaded 3 blocks a second. No quorum waited for them.
The guess is that the background workers starved, so such blocks now use the critical ones.

## Rules without a test

Of 52 single removals of a condition from `Synchronizer`, 30 failed no catch-up test. `SynchronizerRulesTest` writes the statuses that one validator
receives, and now has a case for each that remains. Deleted as redundant: a second bound on a stall's target, repeated checks for a slow link,
and the pause of backfill during catch-up.

## Joining validators

Simulated with 31 validators and 42 joining ones at six sites. The lag is the highest of any joiner, in blocks.

| Version | 15 MB/s, for 3 s | Nine silent sources | Statuses per source and second |
|---|---|---|---|
| Every source announces every block; requests every 50 ms; 16 MiB/s per source | 18, and growing | 33 | 924 |
| Eight rotating announcers; a request at once; 48 MiB/s (kept, measured together) | 4 | 13 | 364 |
| Also repeat all overdue requests, not only the next block's | 4 | 13 | 364 |

Long polling was not built: it would save half of a round trip, and a liar could hold a poll unnoticed.

On hosts, 86 joiners stayed about one block behind. After the boundary, one of them ran 4 to 7 rounds a second against the cluster's 9, because it had
never run the DAG's code and its host had no idle core. When 49 others were killed, the cluster waited 6 s for it. Backfill took about 0.25 cores of
it, so it is now throttled for 30 s. The cold code remains.

## Rejected, without being built

| Option | Reason |
|---|---|
| A timeout that doubles, as in TCP | It learns by requesting again what is in flight |
| One download with pauses whenever replies are slow | Packet loss also makes replies slow, and there parallel connections help |
| Closing a delayed connection to drop its queue | The next download delays it again |
| Storing a downloaded block as references to logged units | It saves the disk, but not the link or the CPU |

## Still open

- The rejoin at a snapshot after an overflow is shown only in simulation.
- A validator that is not far behind requests the next block again after 2.1 s even if it is arriving, because the cluster may be waiting
  for it and a liar could otherwise stretch one reply over a minute.
- Five liars that are asked at the same time can fake a slow link while honest replies are small. If f validators also report low heights,
  downloads wait for up to 30 s, or until the lag is 256 blocks. Their own requests can then last a minute.
