# A failback after pruning paid twice if the journal's start had been cut off

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) that reviewed [the fix that caused it](pruned-fence-refuses-keys.md), on real processes. It was never released.

**Symptom.** A journal with a backlog was cut off during its fence. An older copy paid two keys, which were pruned. After a failback, both were paid again.

**Cause.** Once the marker was abandoned, every pruned entry below the fence counted as a row's own, also under rows that were never signed.

**Fix.** The history must end within the signable range, as for [any other skip](pruned-skip-pays-twice.md).

**Test.** `StaleJournalContract.prunedFenceSignsNoRowThatAnotherJournalMayHavePaid` with an abandoned marker.

**Cost.** None.
