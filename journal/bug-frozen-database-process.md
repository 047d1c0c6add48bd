# A frozen PostgreSQL backend left no instance active

**Found by.** A model's fault test of `cbb17fb`.

**How it showed.** No standby took over until the process resumed.

**Cause.** `pg_terminate_backend` is a signal, so the frozen process kept its advisory lock.

**Fix.** The lock has 16 slots. Once all holders are silent, a standby takes a free one, and the generation fences the others. A process
that froze between a write and its commit keeps its row locks, and no other session can learn whether that transaction will commit. That
case stays open: an operator must resume or kill the process, whose id the standby logs.

**Why it stays open,** by reasoning and without a prototype. Only a backend itself releases its locks, and SQL can send it only SIGINT and
SIGTERM, which a stopped process does not handle. Sessions that write only rows of their own would avoid the row locks. But a backend can also
freeze while it holds the WAL write lock, which blocks every commit of the server, so no schema removes the case. It is an outage of the
database, and gives no wrong answer. A standby could also copy the tables and treat the copy as a restored backup. But if the frozen transaction then
commits, its callers get 202 for rows that the copy lacks, which turns the outage into a loss.

**Test.** `PostgresGatewayTest.standbyReplacesAnInstanceWhoseServerProcessIsFrozen` failed with one slot.
`standbyReplacesAnInstanceWhoseServerProcessFrozeBeforeItsCommit` is expected to fail. On real processes, the standby paid 5.6 s after an
idle backend froze.

**Cost.** None.
