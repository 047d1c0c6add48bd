# An instance that was cut off from its database stayed ready

**Found by.** An independent tester (a model) of the durable gateway, on real processes.

**How it showed.** Two instances answered `/readyz` with 200: for 10 s if idle, and without an end if writing. By reading, a blocked SQLite
disk did the same.

**Cause.** The status changed only after a step, and the socket's timeout covers no write.

**Fix.** The status is `connecting` once the database has not answered for 4 s, and requests are refused. After 15 s, a watchdog aborts the
connection.

**Test.** `DurableGatewayContract.instanceWhoseDatabaseBlocksIsNotActive` failed without the fix. The reproduction passes, idle and writing.

**Cost.** A stall of the disk above 4 s gives 503 in place of a wait.
