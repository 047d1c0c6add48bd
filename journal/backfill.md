# Backfill, and when a disk may be replaced

## Problem

Release 0.1.0 fetched every missing height oldest first, and knew of a peer only its first retained and its certified height. Four
reproductions failed: retention overtook the backfill and left a gap in the archive; a new disk filled its limit with the oldest blocks; a
backfill never ended once the peers had pruned; and replacing the disks in turn lost blocks while every validator was ready. All four now
pass on real processes.

## When backfill ends

| Option | Verdict |
|---|---|
| When no peer claims a missing height | One liar keeps it open for ever. |
| Request only what f + 1 peers claim | The last copy, at the one member with an archive, would never be fetched |
| Refute claims height by height | A liar claims millions |
| Discredit a peer after three failures | A 0.1.0 peer with a gap fails up to 63 times before a request starts at a block that it has |
| **Discredit a peer that has only failed for 10 s, unless f + 1 claim the height; keep asking it** | Chosen. Giving up changes only the status and lets the store publish files with gaps. |

The rejected options were not built. The exception for f + 1 claims covers a validator that cannot dial its peers, which would otherwise
report a complete history.

## The maintenance check

It counts only reports, never what a status implies: a 0.1.0 peer in the middle of its backfill claims everything. A report is dropped when
its peer reconnects, because a wipe and a restart can take less time than a claim needs to expire. The newest 2 to 4 s of the own log are
exempt, since no report can cover them yet. The member with the longest retention gets 503 unless f + 1 peers have archives. That is
true, so the answer names the heights and leaves the decision to the operator.

## The simulator's check

The former check excused any block that retention had removed somewhere and that nobody held, which is exactly what a store that loses the
last copy looks like. The simulator now records what each validator must keep, and subtracts only what an injected fault destroyed, by
reading the directory offline before and after the fault. The final comparison also reads offline, so that the checker's own reads cannot
find the damage in place of the scrub.

That alone missed a planted retention bug in 1,868 seeds, because peers replace what one validator discards. `kept_blocks` therefore checks
each validator's own files when the faults end. A planted bug that trusts false claims was dropped: it failed 4 of 5,000 seeds, and none of 1,700
after liars were made to claim every block. Presumably a liar, a wipe and pruning peers rarely coincide. `BackfillTest` covers that case.

The first 3,300 seeds lost no block. Two failed because a read error on an index was reported as damage and ended the process.
