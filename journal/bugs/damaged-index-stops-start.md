# A damaged index page stopped every start

**Found by** an independent test, on real processes.

**How it showed.** With one zeroed page of an index and all rows intact, each start exited, and advised a restore.

**Cause.** Damage is repaired at the next attempt of the same process, and a start had none. SQLite also could not drop the damaged index, because `DROP` reads every page.

**Fix.** Damage is [transient](start-without-database.md). On SQLite, a repair removes the old objects from the schema without reading them, and `VACUUM` then frees their pages. If a page of the outcomes
themselves is unreadable, the next attempt keeps the rows before it, and the receipts replace the rest. A damaged `owner` or `secret_id` is ignored if the counters' checksum, which covers both, is right.

Copying to a new file was not built: it needs a swap of the file under its lock and its write-ahead log, which `VACUUM` already does atomically.

**Test.** `SqliteDamageTest.zeroedPageIsRepaired…` and `SqlJournalTest.damagedIdentityColumn…`. **Cost.** A repair on SQLite copies the journal twice.
