# The SQLite journal kept payloads after their outcome

**Found by** an independent test, on real processes.

**How it showed.** After 200 payments and a stop, their payloads were readable in the file.

**Cause.** SQLite leaves a deleted row's bytes in the free space.

**Fix.** `secure_delete`. The write-ahead log of a running instance keeps a copy until it is reused, and so do PostgreSQL's files, as the manual now says. Truncating the log from the checkpointer's
connection was rejected, because it would fail the journal's open transaction.

**Test.** `SqliteGatewayTest.fileOfAStoppedInstanceHasNoDecidedPayload`.
