# A stop during the wait for `PRUNED` made an intact journal unusable

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) of the durable gateway's fixes.

**Symptom.** With a pruned pending receipt and one validator down, SIGTERM in the first 15 s left a journal with which every start exited.

**Cause.** A regression. The fence was sent after a replay stall of 1 s, and a pruned replay always stalls. Its entries then kept the next
session from accounting for the missing receipts by its pending rows.

**Fix.** A stall sends no fence while the pending rows account for every missing receipt.

**Test.** `DurableGatewayContract.journalSurvivesAStopWhileItsPrunedReceiptIsInDoubt`, which failed without the fix.
`replayOfAPendingKeyLeavesAValidatorThatWithholdsTheReceipts` shows that such a replay still ends.

**Cost.** None known.
