# A refused second instance released the SQLite journal's lock

**Found by.** An independent tester (a model) who checked the clients' record against the promises, on real processes.

**How it showed.** After a second `DurableGateway.open` in one JVM had failed, another process could take the journal.

**Cause.** Closing any descriptor of a file drops the process's POSIX locks on it.

**Fix.** An instance first takes a shared lock on a second file, which conflicts only in the JVM's own table, across class loaders too.

**Test.** `SqliteGatewayTest.rejectedSecondInstanceLeavesTheLockWithTheFirst` failed without the fix. The reproduction passes.

**Cost.** The file `journal.sqlite.jvm-lock`.
