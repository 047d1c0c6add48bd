# Archive and repair

Fifteen scripts made release 0.1.0 lose final entries or stop, mostly while every validator reported ready. Six mechanisms were at
fault: the archive was an unverified copy of segments, known by file name; it shared a thread with segment creation; backfill and
retention ignored each other; repair exited and dropped whole segments; a full disk was a crash; and the data directory was listed at
every snapshot. Rejected options were judged by reasoning and not built, unless numbers are given.

## What the archive holds

| Option | Verdict |
|---|---|
| Segments, verified while they are copied | Segments differ between validators and between the lives of one disk, and a block's payloads can lie in an earlier one. No member's archive can fill another's, and names still collide. |
| One file per block | 1.7 million files a day, each with its own fsync. |
| Files of a fixed size | Their boundaries depend on all earlier blocks, so a validator with a gap cannot compute them. |
| **Files of 100 heights** | The height gives the name, and the bytes are the same everywhere. The price is a second write of every payload, and sizes from 50 KB to several GB. |

The archiver hashes the copy that it has read back, not its source. Hashing the source and comparing only checksums afterwards is
free for a cached block, but would archive the output of a faulty encoder, and retention would then delete the original.

## Where backfilled blocks go

The first design appended them to the log, newest first. That cannot work with retention: the first segment then holds the newest
backfilled heights, so removing it either leaves a hole or discards everything older. They go into block files of the archive's format
instead. Heights then ascend through the log, and retention takes whichever of the first segment and the first block file leaves more
heights. Backfill needs no estimate of where to stop: it ends when retention removes a file that it has fetched.

This made archiving, backfill and repair one operation, `BlockFiller`: a set of files has required heights, and copies or requests
what it lacks.

## Recording damage

| Option | Verdict |
|---|---|
| A list of damaged heights in the log's state | A second mechanism would be needed for the archive, which outlives the log. |
| Rewriting the file without the record | Moves the units that later blocks point to, and destroys what may be the last copy with one wrong bit. |
| **Indexing the file again, without the unreadable blocks** | One rule for all three sets of files: a block is stored if an index lists it. |

The rule also removed a known defect. An index that was rebuilt after retention listed a block without its entries; if the released
segment came back, the block counted as stored and lookups missed it. Now that index omits the block, which is fetched again.

Damage markers and quarantine are gone. The start scans the replay window itself, so it repairs at once and a crash cannot hide the
damage. The window was first a set of whole segments, as in 0.1.0. On an idle cluster one segment lasts for hours, so one old flipped
bit on each of f + 1 validators and a restart would have left no quorum. It is now a location that advances every 32 rounds.

A read error is not damage, but a bad sector never recovers. Such a block counts as missing in memory only: a peer supplies it, and
if the disk comes back nothing has been changed. For an index a read error does count as damage, since a rebuild loses nothing. The
simulator then found, in 2 of 3,000 seeds, that a second error on the rebuilt index was reported as damage. Looking into it showed that
a seal also built the previous start's deferred index, so a read outage there was fatal. Both are fixed.

## The marker

Requiring a command for every archive would have stopped retention for everyone who follows the 0.1.0 guide. Creating the marker
whenever it is missing is the original fault. The log therefore records whether it ever had an archive, and a log without a signing
record assumes that it had. What remains: a first archive that is configured without `init-archive`, before its volume is mounted, starts in the mount point.
Mounting it hides those files and raises the alert; nothing is deleted.

The in-memory list of archived heights can be stale, for example after a volume is exchanged. So retention has each archived copy read
again just before it removes the original. This reads the archive once more than necessary, at the last moment when a repair is local.

The first restore procedure copied only the files that the archive lacked. Tried on a cluster, it left a gap of 29 blocks: the
validator had already published one file without its pruned heights. The procedure now replaces files, and the validator notices that.

## A full disk

A file that reserves space, and is deleted when the disk fills, was rejected: whatever else fills the disk takes that space too. The
reserve is a threshold, and a write that finds no space waits and is repeated. On a 300 MB volume with a reserve of 8.4 MB and payloads
of 32,000 bytes, the validator stopped with 5.9 MB free. With the default of 537 MB, two stopped with 533 and 536 MB.

## The scrub

An ascending pass at less than the log's growth would follow retention for ever, and check only blocks that are about to be deleted.
The pass therefore descends. It compares checksums and does not hash: every block was hashed before its checksum was computed.

## The cost in latency

The first version missed its target for p99. [The archive's cost in latency](archive-latency.md) has the cause and the runs.
