# The skip of pruned receipts paid a key twice

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) of the clients and connectors. Its report and script were lost, so the fixer (a model)
reconstructed the case from the find's name. It was never released.

**Symptom.** A journal with a backlog of 100 keys was replaced by an older copy, which paid the last key. The validators pruned that. After a
failback, the first journal paid the key again.

**Cause.** A regression of [the skip](pruned-pending-receipt.md). The copy's fence and payment had taken numbers of the pending rows, so
these seemed to account for every missing receipt. The skip hid the receipts that [displace](second-restore-pays-twice.md) the other rows.

**Fix.** The journal commits the end of the numbers that it may sign. Any other copy's fence ends above it, so a history that does is not skipped.

**Test.** `StaleJournalContract.abandonedJournalStopsIfItsReplacementsPaymentsArePruned` and
`prunedFenceSignsNoRowThatAnotherJournalMayHavePaid`.

**Cost.** One column. Such a journal stops, like any stale one whose missing receipts are pruned.
