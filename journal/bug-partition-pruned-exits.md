# An active gateway exited after a partition, and demanded a new key

**Found by** an independent tester (a model) of the durable gateway's fixes.

**Symptom.** A running service was cut off until its pending receipt was pruned. It exited with 1, although a restart recovered.

**Cause.** The skip of pruned receipts used the history of the session's start.

**Fix.** `PRUNED` ends an active session as `UNAVAILABLE`, so that the next discovery decides.

**Test.** Only the reproduction; there is no deterministic test yet.

**Cost.** One more recovery, with its fence.
