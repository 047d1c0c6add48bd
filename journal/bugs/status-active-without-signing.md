# `status` said that all validators were active while ordering had stopped

**Found by** an independent tester (a model) of readers and settlement.

**Symptom.** `4 of 4 validators are active` 35 s into a partition.

**Cause.** A stop was defined relative to the quorum's round, which had stopped too.

**Fix.** A validator without a checkpoint for 5 s, the limit of `/readyz`, is `stalled` and has a note.

**Test.** `StatusTableTest.countsNoValidatorAsActiveWhileOrderingHasStopped`. It failed without the fix, and the reproduction passes.

**Cost.** None.
