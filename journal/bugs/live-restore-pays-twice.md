# A restore under an active instance paid a key twice

**Found by.** An independent tester (a model) who reviewed the gateway's fixes, on real processes.

**How it showed.** `pg_restore --clean` ended no connection. The retry of a later key was paid again, and the next start found the journal
incomplete.

**Cause.** A transaction checked only the session's generation, which a dump of that session has too.

**Fix.** Each commit replaces the generation with a random number. A dump without a later commit has the same one while its outcomes are
still loading, so on PostgreSQL the row's `xmin` must be unchanged too.

**Test.** `StaleJournalContract.restoreThatEndsNoConnectionEndsTheSession` and
`PostgresGatewayTest.unfinishedRestoreOfACurrentDumpEndsTheSession` failed before the fix. The reproduction passes.

**Cost.** None.
