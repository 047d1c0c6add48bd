# The ledger in protocol version 4

## Problem

Version 4 adds gateway sessions, inboxes and a key directory to the replicated state. Three kinds of validator must reach
the same state: one that executes envelopes, one that applies downloaded entries, and one that installs a snapshot. The
store rebuilds a block from its units without any ledger, and release 0.3.0 runs beside the new one until the activation.

## Decisions

| Question | Kept | Rejected |
|---|---|---|
| The snapshot of the activating block | Format 2, which the next epoch reads as empty sessions, inboxes and directory | Format 3: a block would follow the rules of another epoch than its own, and 0.3.0 would compute another header |
| The limit of 64 keys per member and epoch | Each key stores its epoch, so nothing is reset | A counter that the boundary resets: the boundary's snapshot is written by one epoch and read by the next, which gives two places to forget it |
| Which keys are acceptable | One lowest acceptable directory version per member | A search of the member's keys per instruction. The simulator's checker does that, as the reference |
| Undeliverable entries and session starts in a built block | 1 byte per entry, and 32 more per session start | Storing such a block whole, as for generated revocations: one cheap envelope per block would double every validator's writes |
| An envelope of the new format at a validator that is still in version 3 | `UNAVAILABLE` | `MALFORMED`: it is not retryable, and the client has merely seen the epoch proof first |
| An envelope of the old format that is queued at the activation | It stays out of units, and is skipped as `MALFORMED` | Including it: blocks do not parse it, so the unit's later envelopes would get their neighbours' outcomes |
| Small-order encryption keys | A list of five coordinates: 0.15 µs | The first version called the library's key agreement: 161 to 167 µs. A publication with a future sequence number is never obsolete, so a liar could repeat one at no cost |

Those two times are thread CPU times from five passes on a loaded machine.

## A lookup of a freed number

The state does not distinguish a used number from one that a session has freed, because that would keep every gap for
ever. `GetReceipt` must therefore infer `NOT_FOUND` from the archive. Comparing the stored heights with the decided height
does not suffice: the published status lags the ledger, so during a stall of checkpoints a paid number would be denied.
The query instead requires that the gateway's newest ordinal and all blocks before it are stored. With any pruned block,
the answer is `PRUNED`.

## Storage format 4

The first guess was that no new version is needed, because 0.3.0 refuses an epoch of an unknown protocol version. But it
opens the store before it reads the epoch. Its code takes the new block records for damage, and deletes snapshots that it
cannot decode. Writing version 4 from the first start would prevent a return to 0.3.0 during the rolling upgrade. So the
activation overwrites the headers of the open and the prepared segment, and later segments inherit the version.
`scripts/test-upgrade` checks both the return and the refusal.

Block files keep version 2. A complete file has the same bytes at every validator, and its header is written before its
last block's format is known.

## Memory

Measured with compact object headers, for 200,000 instructions, without their payloads:

| Bytes of heap | Earlier format | Version 4, with a 32-byte request digest |
|---|---|---|
| A parsed envelope with one payload | 292 | 412 |
| Each further payload | 32 | 113 |
| An entry, with its part of the Merkle tree | 219 to 228 | 335 to 345 |

The block cache charged 260 bytes per entry, and now charges 190 and the tree's size. A snapshot grows from 56 to 80 bytes
per client.

## The simulator

Its checkers recompute sessions, deliverability and both header digests. Its workload has uncoordinated processes that
share a key, since a correct durable gateway would seldom reach the ledger's refusals.

| Planted bug | First detection |
|---|---|
| Instructions of any session are executed | Seed 1, `current_session` |
| An envelope of the next session counts as obsolete | Seed 1, `no_forgery` |
| A retired key is accepted | Seed 1, `true_delivery` |
| A snapshot resets the inboxes | Seed 11, `inbox_root` |
| An envelope of the earlier format is executed | One of 800 seeds, so `SessionOrderingTest` scripts it. A first patch passed 1,700 seeds, because it removed only one of the two format checks |

Forging and replaying are separate lying actions. Honest validators stop linking a forger at its first forgery, so its
replays would never be ordered.

A search for the kinds that code treats as having a sequence number found a wrong answer in the Java client. Its lookups
excluded only registrations, so a lying validator could answer a lookup of number 0 with an `open_session` receipt
(`SequenceLookupTest`).

## The archive after a downgrade

Block files keep version 2, so release 0.3.0 with a new data directory would mount an archive with blocks of version 4. By its code, it takes those for damage, and
`import-archive` and a repair rewrite their file without them. A version in the block file's header cannot protect the file in which the activation lies. So the archive's marker gets
version 4 before the first such file is published, and 0.3.0 checks the marker before every write. The first attempt overwrote the marker in place, like a segment's header.
`ArchiveMountTest` showed that this creates a marker in the mount point of a volume that was just detached. It is now replaced by a rename.
