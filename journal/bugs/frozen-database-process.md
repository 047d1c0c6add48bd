# A frozen PostgreSQL backend left no instance active

**Found by.** A model's fault test of `cbb17fb`.

**How it showed.** No standby took over until the process resumed.

**Cause.** `pg_terminate_backend` is a signal, so the frozen process kept its advisory lock.

**Fix.** The lock has 16 slots. Once all holders are silent, a standby takes a free one, and the generation fences the others. A process
that froze between a write and its commit keeps its row locks, and no other session can learn whether that transaction will commit. That
case stays open: an operator must resume or kill the process, whose id the standby logs.

**Why it stays open.** Only a backend itself releases its locks, and SQL can send it only SIGINT and SIGTERM, which a stopped process does not
handle. Renaming, truncating and dropping the table all timed out on its locks. Sessions that write only rows of their own would avoid those.
To try that best case, a backend of PostgreSQL 15 that committed 20 inserts and one update in a loop was stopped at 30 random times, on a busy machine:

| The stopped backend blocked | Count |
|---|---|
| Nothing | 11 |
| Only its own rows | 2 |
| An insert into an unrelated table too, for the whole timeout of 5 s | 17 |

So no schema helps in most cases, presumably because the backend holds the WAL write lock. It is an outage of the database, and gives no wrong answer.
A standby could also copy the tables and treat the copy as a restored backup. But if the frozen transaction then
commits, its callers get 202 for rows that the copy lacks, which turns the outage into a loss.

**Test.** `PostgresGatewayTest.standbyReplacesAnInstanceWhoseServerProcessIsFrozen` failed with one slot.
`standbyReplacesAnInstanceWhoseServerProcessFrozeBeforeItsCommit` is expected to fail. On real processes, the standby paid 5.6 s after an
idle backend froze.

**Cost.** None.
