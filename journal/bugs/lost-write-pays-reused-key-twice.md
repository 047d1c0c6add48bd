# A lost page write made the durable gateway pay a reused key twice

**Found by** an independent test, on SQLite and PostgreSQL.

**How it showed.** A key was paid again after its retention, while its expired row still existed. The test put the table's earlier page back. The new payment then got 404, and its retry was paid.

**Cause.** The [sums](../gateway-journal-format-3.md#proving-that-a-key-is-absent) and the committed totals cover only keys. The earlier version of a replaced row has the same key and a right checksum, and counted as expired.

| Option | Judgement |
|---|---|
| Add the row's time or checksum to the sums | Each read of a bucket, and each split, would need the rows and not only the key index. The totals of 0.4.0's journals would need a conversion |
| Check each row against the index of times | In PostgreSQL, that index still has the entry of the earlier version |
| **A tombstone for each replaced version** | An empty row whose key is a hash of the key and the earlier checksum. The existing sums prove its absence, and it expires with the new row |

**Fix.** A row that is read or expired while its tombstone exists is damage. The repair drops it, and replays the receipts. If the tombstone's write is lost too, the totals differ.

**Cost.** One SHA-256 and one test of the Bloom filter per written, found or expired row, and a query where that filter errs. A replacement reads the row, and adds one. The rate was not measured again.
Rows that release 0.4.0 has replaced have no tombstone.

**Test.** `SqlJournalTest.replacedOutcomeThatReappearsIsNeitherReadNorExpired`. The finder's script passes on both databases.

## The first fix missed removed rows

A second independent test let the gateway remove the expired row before the key was reused, which leaves no tombstone. One lost heap page of PostgreSQL, or two pages of SQLite, brought it back in place of the new row.

A tombstone per removed row would double the table. A check against the index of times misses PostgreSQL before its vacuum, and SQLite if that index's page is lost too.

**Fix.** Rows are removed in the order of their times, so the header records the time below which none remains. A row with an earlier time is damage. A replay that writes an older row lowers that time again.

**Cost.** 8 bytes in the header. If a removal stops within one millisecond's rows, those it has removed are covered only from the next removal on.

**Test.** The same test, with `wasRemoved`.

The tester then used that gap, because the outcomes of one commit share a millisecond. A removal now ends with a whole millisecond, at the cost of one more query while expired rows remain. `SqlJournalTest.removalEndsWithAWholeMillisecond` failed without that.
