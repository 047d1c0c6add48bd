# Reader failover and catch-up

## Problem

Release 0.1.0 compared its source with one random validator every 2 to 64 s, and counted only the time spent waiting inside
`readBlock`. Prototype runs showed 5 to 33 s to leave frozen validators, unbounded lag behind a slow source with a half-busy
application, and 40,300 entries/s at a round trip of 143 ms.

## Detection

A few standbys can all lie, and then look like an idle cluster. Comparing block time with the local clock would tell the two
apart, but needs a correct clock. Readers are few, so each polls f + 1 standbys instead: 46 status calls per second with 64
validators. Only a checkpoint above all known ones is verified.

## Replacement

`SourceSelectorTest` simulates 64 validators, 40,000 entries/s, slow start and a shared 1 Gbit/s link. The 21 faulty
validators are the source and 20 of the 22 standbys, and are 2 ms away; the others are 15 to 144 ms away. "3 times" is another
case: one frozen source, all standbys 143 ms away, and a link with three times the load. Figures are the largest lag in ms.
Each row adds to the one above; the first four stopped at the first seed above 3,000.

| Design | Trickling at 90% | Bursting | Half speed | 3 times |
|---|---|---|---|---|
| Double the streams every 400 ms, and close none during a race | 3,990 | 3,480 | | 3,190 |
| Close slow streams; double the rest only if the delay has grown | 3,990 | 5,070 | | 3,200 |
| Waves of 1, 2, 4, ...; also a correction of the model's link sharing | 4,020 | 5,320 | | 3,030 |
| Waves of 2 while the link is busy; replace rejected standbys (30 seeds) | 2,160 | 2,330 | 5,040 | 1,690 |
| Challenge with the newest standbys (200 seeds) | 1,400 | 1,790 | 1,930 | 1,690 |

The wrong guess was that more streams can only help. They share the reader's link: 23 streams each got less than the load,
and a distant honest validator in slow start then looked no better than a near liar. Silent streams cost nothing, so only
silence justifies doubling.

The final design's other cases, with 200 seeds: killed 940, frozen or stale 1,280, withholding 2,340, mixed 1,510. With twice
the load in place of three times, 2,930 in one run. These are measurements against fixed strategies, not a proof.

With seven real processes, two of them frozen, four readers lagged by at most 863 ms. Behind a source limited to 80% of the
load, a half-busy application had no lag at any 15 s sample of 90 s.

## Catch-up

A wider HTTP/2 window is not enough: Linux's default send buffer of 4 MiB limits one connection to 83,000 entries/s at
143 ms. The reader therefore reads ranges from up to 10 validators. It cancels each stream at the end of its range, which
wastes the data in flight but works with validators of release 0.1.0.

A new JVM read 1.6 million entries of 300 bytes, for at most 10 s, from seven real validators. A proxy added 143 ms and allowed
4 MiB in flight per connection. The 32-core machine was shared, so the figures are noisy.

| Reader | Entries/s, including the connection set-up |
|---|---|
| Release 0.1.0 | 35,500; 34,800 |
| 8 MiB window, ranges from f + 2 = 4 validators | 132,000; 153,000; 152,000 |
| At least 10 standbys, so all 7; load average 25 to 30 | 245,000; 240,000; 235,000 |
| The same at a load average near 100 | 134,000; 30,000 |

The simulation reads 293,000 entries/s with 10 streams, and 212,000 with 21 slow or silent validators. Blaming every loser of
a race gave only 69,000 there, because the reader then rotated through cold connections; now only an overtaken stream is blamed.

## 132 readers at once

In an earlier test, 5 of 132 simultaneous readers timed out without an error. The check was repeated on four validators at 200 instructions/s,
with cold JVMs on a saturated machine. All readers started at one instant from position 0, and polled `getLastError` every 100 ms.
Three runs each, without a violation; times in ms.

| Readers | First block: median | Maximum | Longest wait with neither a block nor an error, in the first 20 s | Outcome |
|---|---|---|---|---|
| Free to choose | 1,508, 1,216, 2,189 | 3,217, 2,408, 6,184 | 3,217, 2,408, 5,265 | All 132 followed the order |
| Pinned to one validator | 2,068, 2,258, 1,039 | 4,203, 5,071, 2,575 | 4,203, 5,911, 4,938 | 128 followed it; 4 reported `OVERLOADED` for `entry_streams` |

No reader stayed silent, but a read with a timeout below those waits returned null without an error, as for an idle cluster.
`getLastError` now reports every timeout unless a responsive source has supplied all that is known to be final.

## A pinned reader

Pinned to one validator 143 ms away, a reader got 60,000 entries/s on hosts: one connection's TCP window. It now treats up to 10
connections to that validator as the sources of ranges, without races, and only while it is far behind a distant one. Larger socket buffers
would need `sysctl` on both hosts, and permanent connections would use up a key's limit of 32. The simulation reads over 200,000 entries/s. On a
machine with a load average of 75, one lab run caught up 250 MB in 5.4 s, including the connection set-up.

## Watermark and starting points

Streaming empty blocks would have changed the entry stream, and would trust one source for liveness. The status polls already carry the
newest checkpoint of f + 1 validators, also of release 0.1.0, so the watermark costs one pairing check per idle block. On four idle
validators it was 1.6 to 1.8 s behind the clock; a cycle had closed 49 s late in a prototype run.

A client could find a time by a binary search over `ReadEntries`, but would download about 30 blocks in as many round trips. The validator
searches instead, and two adjacent checkpoints prove its answer.
