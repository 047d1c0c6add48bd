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

## PostgreSQL at 20,000 a second

**Problem.** Without [the connections' collapse](http-overload.md), PostgreSQL's rate alternated between 17,000/s and 9,000/s.

**Roofline.** The journal's thread and the server process alternate, so their sum and the commit's `fsync` must stay below 50 µs. A payment needs two heap inserts, one delete, three index inserts and one
index search, which take about 17 µs while their pages are in the buffers. The thread adds about 15 µs. It writes 1.9 KB of WAL, which is 38 MB/s, and 2 to 3 µs of waiting on an idle disk. So the limit is near 29,000/s.

**Method.** The loop above, on a busy Intel Xeon guest, with `pg_stat_statements` and default settings. The figures are µs per payment, from one run unless two are given.

| Statement, 1,000 per commit | Before | With arrays and even splits | With larger sums | And a vacuum |
|---|---|---|---|---|
| Insert an outcome | 12 | 11 | 10 | 10 |
| Read key ranges | 13 | 8 | 0 | 0 |
| Insert a pending row | 8 | 7 | 8 | 4 |
| Delete it | 6 | 5 | 6 | 3 |
| Elapsed, with the driver and the commit | 60 | 48 | 53, of which 10 in `fsync` | 44, of which 10 in `fsync` |
| Payments in the run | 600,000 | 600,000 | 1,200,000 | 1,200,000 |

| Change | Gain |
|---|---|
| The sums doubled their buckets with one range query per bucket, during a quarter of the keys. Now one query reads adjacent buckets, at half the pace | The slowest 50,000 payments took 72 instead of 107; the mean 56 instead of 60 |
| `INSERT ... SELECT unnest(...)` for the driver's rewritten batches | 47.5 and 46.8 instead of 60.0 and 50.9, at 500 per commit |
| `DELETE ... = ANY` and a lateral join for the ranges | 45.1 and 45.9. Only the former was kept; it also saves three round trips |
| Rows in key order | An outcome touches 4.3 buffers instead of 6.0. No gain on SQLite |
| Sums with room for 4 million keys from the start, in 8 MiB | No split, and few false positives of the filter. SQLite's thread took 26 to 27 instead of 28 to 30 |
| A `VACUUM` of the pending table after 16,384 deletions, on another connection | That table and its index stay at 11 MB instead of 612 MB, so they stay in the buffers. It takes 2 µs of another core |

**The larger sums only postpone the splits.** They return between 4 and 6 million keys, and at each later doubling, with about 8 µs on average. A journal whose size is steady has none, but deletes an outcome
per payment. A journal of that size was not measured, and its key index no longer fits the default buffers.

**No gain.** Binary `COPY` took 49, like the arrays. On SQLite, pages of 2 KiB and 1 KiB, a log of 512 MiB, a checkpoint every 10 ms and a cache of 256 MiB left the thread's CPU time at 24 to 31; their elapsed
times followed the shared disk, and decide nothing. SQLite's thread is now the nearer limit.

**Not built.** One pending row per commit would save most of the remaining 7 µs, but changes the format and its damage checks. A second connection for the outcomes would take them out of the transaction that holds their totals.
