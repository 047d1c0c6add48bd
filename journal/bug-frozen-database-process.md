# A frozen PostgreSQL backend left no instance active

**Found by.** A model's fault test of `cbb17fb`.

**How it showed.** No standby took over until the process resumed.

**Cause.** `pg_terminate_backend` is a signal, so the frozen process kept its advisory lock.

**Fix.** The lock has 16 slots. Once all holders are silent, a standby takes a free one, and the generation fences the others. A process
that froze between a write and its commit keeps its row locks, and no other session can learn whether that transaction will commit. That
case stays open: an operator must resume or kill the process. Sessions that write only rows of their own might avoid it; that was not tried.

**Test.** `PostgresGatewayTest.standbyReplacesAnInstanceWhoseServerProcessIsFrozen` failed with one slot.
`standbyReplacesAnInstanceWhoseServerProcessFrozeBeforeItsCommit` is expected to fail. On real processes, the standby paid 5.6 s after an
idle backend froze.

**Cost.** None.
