# A gateway journal that trusts no read

**Problem.** The journal of release 0.3.0 believed its database. Independent testers (models) showed on real processes:

| Fault | Result |
|---|---|
| PostgreSQL's sort order changes | 324 and 342 of 600 retried keys were paid twice, because the key's text index missed them |
| One bit flips in SQLite's key index, a pending payload or a receipt | A second payment, another amount, `cancelled` for a paid key, or an invalid receipt |

By reading, a changed default `search_path` also gave a new instance another lock and an empty journal.

## Proving that a key is absent

A checksum protects a row that is found. A second payment needs a row that is *not* found.

| Option | Judgement |
|---|---|
| `COLLATE "C"`, or keys as bytes | Removes one cause of a miss. Adopted, but not enough |
| One sum of all keys, checked at the start | Misses damage that appears later. The collation changed under a running instance |
| All keys in memory | Exact, but 16 bytes per key: 10 GB at 1,000 payments a second |
| Each row names the next key | No scan at the start, but two writes per key, and a lost page write reverts both rows unseen |
| A sum per range of keys, in a table | No scan at the start, but one more random write per key |
| **A sum per range of keys, in memory** | At most 3 bytes per key, and no further write. A lookup reads the 2 to 4 keys of its range, and compares their sum |

Only the last was built. The sums come from a scan of the *other* index, whose total must equal the committed one. So the start takes time in proportion
to the keys, as did the row count of 0.3.0. The table of sums is the next step if that matters. A first idea was to skip the query for a range with the
sum 0, but one full range in 2³² has that sum, and would pay twice without any damage.

## Repair

Discarding a damaged journal would lose outcomes whose receipts are pruned. So a repair copies the intact rows to new tables, and resets only the
counters that vouch for a lost row. A damaged index then costs nothing. `REINDEX` would be simpler, but sends no heartbeat: standbys would end each
other's repairs for ever. A pending row that the totals do not account for causes a whole replay, because it may be an old row whose deletion was lost.

The SQL statement that ends a refusal of unknown keys stays as documented. It is recognized by two zeros, one of them in a random 64-bit column.

**Result.** Of 8,000 single-bit flips in the nonzero bytes of a small SQLite journal, 6,283 were harmless or repaired, and 1,717 were refused, most of them
in the schema's text. None changed a row or hid a key. `SqliteDamageTest` runs the first 300.

## Old journals

Old outcomes are not rewritten, and their key index has the collation. The design had a new index in the database, but inserting 2.7 million random keys
would take minutes at the rate below. Instead each holder scans the old table into 20 bytes per row, until all of it has outlived the key retention.

Release 0.3.0 stored tags and payments as separate orphans, and joined them at each retry, which caused two bugs
([1](bugs/equal-orphans-block-journal.md), [2](bugs/retention-splits-tag-from-payment.md)). They are now joined once, when the receipt is recorded, and stored as an ordinary
checked row under the tag's digest.

One run each, on three cores of a machine with a load average of about 50, so these are upper bounds:

| Step | SQLite | PostgreSQL |
|---|---|---|
| Converting a journal with 2.7 million outcomes | 9.8 s | 8.3 s |
| Taking it again, during the first key retention | 6.7 s | 5.3 s |
| Taking a journal with 1 million outcomes of format 3 | 0.5 s | 1.2 s |
| Payments per second of the journal alone, 250 per commit | 10,300 | 8,800 |

## The lock and the schema

The verified height is the key of an advisory lock, like the heartbeat, so an idle instance writes nothing. A holder without that lock is of an earlier
release, and is replaced at once; the new instance asks only after it has verified the activation. Unless the URL names a schema, the instance uses the
one that holds its gateway's journal, so `search_path` only places a new journal.

## Errors in the first migration

An independent tester (a model) found the first three by reading. `OldJournalTest` and `EarlierEntriesTest` have each case.

| Error | Fix |
|---|---|
| The orphan that decides a converted pending row could expire before a session removed the row, which was then paid again | Nothing expires in that interval |
| An old outcome hid the later entry of a key that was used again after its retention | The later one counts, if it names the key |
| A damaged `next_ordinal` could skip the receipt of a pending row | It must fit `next_sequence` and the open numbers |
| Another journal's untagged fence passed for a requested cancellation, although that journal then paid the key | Beside an unattributed entry, such a key gets 410 |
