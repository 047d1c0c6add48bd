# The rate of the gateway's journal

**Problem.** The target is 20,000 payments a second through one gateway. One thread runs every transaction, so a payment may take 50 µs, and the journal alone did about 10,000 a second.

**Method.** A loop over the journal alone, with the calls of one step: 300-byte payloads, UUID keys, 4,000 pending rows, and receipts with 11 Merkle nodes. The figures are µs per payment near the end of
400,000 payments on SQLite, or 200,000 on PostgreSQL 15. Each is one run, on four busy cores and a shared disk, so only the CPU times and the larger differences mean much.

| SQLite | Payments per commit | CPU of the thread | Elapsed |
|---|---|---|---|
| Before | 250 | 61 | 119 |
| A filter in memory proves a new key's absence | 250 | 51 | 117 |
| The same | 1,000 | 37 | 65 to 73 |
| And a checkpoint every 16,000 pages instead of 250 | 1,000 | 33 | 46 to 51 |
| **And checkpoints on another thread instead** | 1,000 | 28 | 44 |

| PostgreSQL, 1,000 per commit, with the filter | Elapsed |
|---|---|
| One `DELETE` per pending row, and `INSERT ... ON CONFLICT` | 75 to 80 |
| `DELETE ... IN` with 256 keys | 63 to 66 |
| **And a plain `INSERT` for rows that are known to be new** | 47 |

**The filter.** Each payment read its range of keys twice, once to accept it and once to store its outcome, at 8 µs each. One Bloom filter for all keys cannot grow or forget. A word per range can, because
it is rebuilt whenever the range is read and matches its sum. It costs 3 more bytes per key. Damage to a range that only new keys fall into is now found later, but no answer depends on that range.

**Checkpoints.** Every outcome changes another page of the key index, which is written to the log and then to the database. Rare checkpoints gain almost as much as a thread here, but only while the index is
small enough for pages to repeat, and they had a p99 of 123 ms per commit in [an earlier measurement](durable-gateway.md#sqlite-checkpoints). Under load the thread never catches up between two commits, so the log
could not restart. At 128 MiB, a commit therefore copies the rest itself.

**Plain inserts.** A duplicate key is then damage, unless another instance has taken the journal. PostgreSQL aborts the transaction, so that check follows a rollback.

**Not tried.** Writing outcomes on a second connection, or sorted in large batches, would remove most of the remaining random writes.
