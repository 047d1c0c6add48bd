# Storage layout

The log must acknowledge an own unit every 50 ms, write each payload once (the disk is the limit near 100 MB/s), start in seconds
at any size, and never mistake a damaged own unit for a torn tail, because the validator could then sign its round again. Rejected
options were judged by reasoning and not built, unless numbers are given. The first store was a single file that wrote payloads
twice and had no retention or repair; it served integration only.

## Recording the fsync point

| Option | Verdict |
|---|---|
| A record appended after each fsync | It lies behind the damaged record, so finding it needs resynchronization within payloads that clients choose. |
| A separate file, synced before the acknowledgement | Exact, but two fsyncs in sequence on every round. |
| Keeping safety records found behind a bad record | Breaks the prefix rule: a round counts as signed while its unit is gone. |
| **A header slot, written after the fsync and made durable by the next one** | One fsync. Survives a killed process. |

A power loss can revert the slot by one fsync. For that window, a bad record counts as torn only if it looks torn: the file ends
in it, or its part of a sector is zero. This is why the length has its own checksum (a flipped length would point past the end of
the file) and why a record ends with a checksum and starts with a non-zero type. A test flips every byte of a synced round with and
without the slot. What remains undetected needs a power loss right after the fsync, damage in those same records, and a zero
sector in the damaged record.

## Segments, state and snapshots

- The next segment is created in the background, and a full one grows until that is ready, so no append waits for a directory sync.
- Safety records and the retention state are log records, copied to the start of each segment. A manifest file would need its own
  fsync and its own ordering against the log.
- Every start seals the last segment and opens a new one. This leaves short segments but needs no code to resume one.
- Snapshots are files, because 1 MB every 200 blocks would accumulate in the log. Only a snapshot that stored blocks cannot
  reproduce holds back later writes.
- Repair dropped a whole segment, since salvaging records seemed to save only 128 MiB of backfill. That was
  [wrong](archive-and-repair.md): one flipped bit on each validator then lost the segment everywhere.

## Indexes

A key-value store would bring threads, which the simulator cannot schedule, and compaction writes. Instead each sealed segment has
one immutable file of per-client postings as varint differences: 5.6 bytes per entry with 9,000 gateways.

Binary search over segments does not work: a quiet gateway is absent from most of them, backfill stores heights out of order, and
sequence numbers are not monotonic. A linear search would open about 11,000 files per day of standard load. Summaries over groups of
16, 256, ... segments bound that. With 212 small segments a lookup took 0.35 ms, against 0.10 to 0.23 ms with 10. Nothing larger
was measured.

Indexing first measured 0.73 to 0.76 µs per entry, above the goal of 0.5. The guess that this was fsync waiting was wrong: CPU time
was 0.73 to 0.78 µs. With each block hashed just before, as in a validator, instead of taken cold from a heap of several GB, it
was 0.64 to 0.76 µs, so cold entries are not the main cause either. The goal is missed. The machine was overloaded in all runs and
the code has not been profiled; the next suspect is the chain of about six objects per client in `MemoryRun`.

## A defect that the crash tests found

Retention first removed segments from the in-memory catalog at once and logged that afterwards. A summary written in between
omitted those segments; a power loss then restored them, and lookups of their entries failed (1 of 100 seeds). Retention now takes
effect only when its record is durable. The three crash tests then passed 1,500 seeds each
(`-Dtest=StoreCrashTest -Dnauset.storeCrashSeedCount=1500` in `nauset-lab`).

## A short write that looked like damage

Seed 1038042 failed `progress_active` on `043a182`. A full disk ended a write at offset 4,829, within the record from 4,756 to 4,988.
The retry succeeded, and a power loss then kept the sector's earlier version with a later file size. The record was neither cut off
nor zero in a whole part of a sector, so the start dropped the signing record. Another of the four validators had stopped, so no
quorum remained. The first guess, that a flipped old byte lay in the replay window, was wrong.

| Option | Verdict |
|---|---|
| Take trailing zeros in a sector for a torn write | Rejected: damage to an acknowledged record with such zeros would be removed silently |
| End simulated short writes at sector boundaries | Rejected: file systems usually do, but `write` does not promise it |
| Truncate and sync before the retry | Chosen: it costs an fsync only after a short write that ends within a sector |

The new case in `StoreCrashTest` fails 2 of 100 seeds without the truncation, and none with it.
