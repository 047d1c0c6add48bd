# The SQLite journal kept payloads after their outcome

**Found by** an independent test, on real processes.

**How it showed.** After 200 payments and a stop, their payloads were readable in the file.

**Cause.** SQLite leaves a deleted row's bytes in the free space.

**Fix.** `secure_delete`. The write-ahead log of a running instance keeps a copy until it is reused, and so do PostgreSQL's files, as the manual now says. Truncating the log from the checkpointer's
connection was rejected, because it would fail the journal's open transaction.

**Test.** `SqliteGatewayTest.fileOfAStoppedInstanceHasNoDecidedPayload`.

**Cost.** None in CPU time: 40,000 payloads of 1,000 bytes in steps of 100 took 34 to 39 µs each on the journal's thread, against 35 to 40 µs without it, in four alternating runs on a busy machine. Disk writes were not measured.
