# Serving and reading inboxes

## Problem

Under the standard load a member had to download the whole order, 14 MB/s, to find its own 0.2 MB/s. Protocol version 4 puts one head per member into each header
([the ledger](ledger-version-4.md)), but nothing served it. A reader had to be sure of its inbox, also at the tail and at a cut-off, although its source may lie.

## What a block must keep

A head needs the inbox's length after the block, which only the ledger knows. A validator that backfills old blocks has no ledger at their height.

| Option | Cost | Verdict |
|---|---|---|
| Derive the lengths from a snapshot and the later blocks | Fails after pruning, and for backfill, which runs newest first | No |
| Store the heads, only in blocks with addressed entries | 6 KB per such block at 150 members (calculated). A restarted validator has no head until its next block, and every format has two cases | No |
| Store the lengths in every block | 10 bytes per member, beside a batch of up to 96 per member | Chosen |

The entries and the lengths determine the heads, so `CertifiedBlock.verifyContent` checks a peer's lengths against the header like its entries.

A head's path names its index and the count of heads. Neither needs trust, because the head hashes the member index under its own tag. So a reader verifies
a head with the genesis alone, without the committee of the block's epoch.

## The tail

The first design sent an idle inbox a head on its stream every 500 ms. That proves nothing which the reader needs: a source can send true heads ever later, and only
other validators can reveal it. The reader must poll f + 1 standbys anyway, so those polls carry the heads (`GetInboxHead`), and the stream carries only entries.
A poll names the highest verified height, and a validator that has nothing newer answers with a few bytes.

`EntryReader`'s source selection needed no new rule. It orders blocks by a first index, an entry count and a size, so an inbox's ordinals replace positions. Only the
two calls differ (`ReaderProtocol`). A status without a proof is capped at the verified length, or one liar could keep a reader racing for entries that do not exist.

## A late reader

The first index listed each inbox like a client, which finds the block of an ordinal. That was the wrong guess: under the standard load every block has about 37
entries for every member, so the index skipped nothing, and the validator read and hashed the whole order for each late reader. At 250 µs per own entry, the one core of all
readers serves 4,000 entries/s. After an outage, 64 readers need 40,000/s merely to keep up.

| Option | Verdict |
|---|---|
| A second copy of each entry, by recipient | Sequential reads, but twice the disk for 120 days |
| Locators in the block's record | They would be part of the archive's canonical bytes for ever, and be computed on the consensus thread |
| Whole blocks without hashing | Still the whole order from the disk |
| Locators in the index, which is derived | Chosen. Writing an index reads its blocks once more, without hashing them |

The entries are read without their records' checksums, and hashed against the head instead. Any failure falls back to the whole block, so damage is found and repaired as before.

`InboxBenchmark`, with payloads of 488 bytes in the page cache, on three cores of a guest whose load average was above 150; the range of three passes:

| Arguments | Entries per own entry | Own entries per block | With locators, µs per own entry | Whole blocks |
|---|---|---|---|---|
| `1500 180 12` | 12 | 31 | 8.7 to 11.1 | 34 to 39 |
| `300 1100 64` | 64 | 31 | 7.4 to 11.4 | 239 to 262 |
| `300 1800 120` | 122 | 27 | 12.9 to 16.1 | 317 to 398 |
| `300 1800 256` | 260 | 13 | 21.8 to 27.2 | 682 to 720 |

Ten times the order costs 1.5 times as much, against 10 times. The rest is a lookup per block, which fewer own entries share. At 64 members the indexes take 3.8% of the log.
A cold disk was not measured; there each entry is a random read, and a dense inbox may be no faster than whole blocks.

## A removed member

A removal revokes the member's clients at once. Payments in the last blocks of its last epoch were final for their senders, and the recipient could never read them.
Its readers may now finish the inbox. A key that the member had revoked itself, perhaps after a theft, must stay refused. The registry does not record the cause, but the
revocation's position does: a removal's revocations follow the last block of the epoch.

## Opening

A known key block opens in about 1 µs, and a new one in 500. A sender can force the latter for each entry, so the reader opens 16 entries per task on all cores, up to 64 blocks ahead.
It uses the common pool, because the context's workers verify the receipts of gateways in the same process. Such a sender still slows its recipient to about 2,000 entries/s per core (calculated).

## Checks

Every simulation has a reader per member, and any validator may lie to it. 600 seeds read 29,610 entries and rejected 2,577 lies. Without the count check, seed 12 failed.
The simulated reader uses the product's lookup and verification, but picks its sources at random; `ReaderSimulation` covers the source selection.
