# An active gateway exited after a partition, and demanded a new key

**Found by** an independent tester (a model) of the durable gateway's fixes.

**Symptom.** A running service was cut off until its pending receipt was pruned. It exited with 1, although a restart recovered.

**Cause.** The skip of pruned receipts used the history of the session's start.

**Fix.** `PRUNED` for a receipt after the session's history ends the session as `UNAVAILABLE`, so that the next discovery decides. The first
fix covered only an active session, and missed one that is cut off during its fence.

**Test.** `SqliteGatewayTest.instanceThatIsCutOffWhileItsEntriesArePrunedResumes`, for both phases.

**Cost.** One more recovery, with its fence.
