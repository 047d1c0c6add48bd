# After a removal, messages named a healthy member as the faulty one

**Found by.** An independent tester (a model) of the operator's tools, on real processes.

**How it showed.** After member 0 was removed and member 3 stopped, `/maintenancez` named peer 2.

**Cause.** The maintenance check and seven of the core's log messages printed committee indexes.

**Fix.** They print member indexes.

**Test.** `MaintenanceTest.obstacleNamesPeersByMemberIndex`, which failed without the fix. The reproduction passes. The log
messages have no test.

**Cost.** None.
