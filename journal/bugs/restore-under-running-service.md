# A waiting instance opened a half-restored journal

**Found by.** An independent tester (a model) of the durable gateway, on real processes.

**How it showed.** During a restore with `psql`, a key that was in the dump was paid again, and the restore then failed on its unique index.

**Cause.** The one row of `nauset_gateway` loads first, and claimed that every receipt was accounted for.

**Fix.** Each commit saves the row counts. An instance opens a journal only if it has all tables, the indexes, which a dump creates last,
and those counts. An instance that has seen the tables never creates new ones, which would make the restore fail.

**Rejected and failed.** Probing only the newest row takes constant time, but misses a partial load in another order.

**Test.** `StaleJournalContract.incompleteJournalIsNotOpened` and `runningInstanceWaitsForTheWholeRestore` failed without the checks. The
reproduction passes, also with other OIDs.

**Cost.** Every start and takeover counts the remembered keys; with 500,000 on PostgreSQL, three takeovers on a busy machine took 0.5 to 0.9
s in all. Deleting rows by hand makes a journal unusable. A journal of format 1 has no counts, so only its tables and indexes are checked at
its migration.
