# A journal that was killed during its fence refuses new keys after pruning (open)

**Found by** the fixer (a model) of [the skip](bug-pruned-skip-pays-twice.md).

**Symptom.** An instance stops between its fence's commit and its receipts, and stays down until they are pruned. New keys then get 422 for the key retention.

**Cause.** Validators retain only which numbers are final. `prunedFenceRefusesOnlyUnknownKeys` gives one journal and one retained state for a
harmless cancellation and for another copy's payment. So with this fence, no rule can accept the first without paying the second again.

**Not tried.** From protocol version 3, a payment takes two adjacent numbers. A fence that first cancels only the even numbers, and the odd ones
after it has committed those receipts, would exclude a payment by the final numbers alone. It would double each takeover's latency, and a long
fence would exceed a gateway's limit of gaps.

**Test.** `SqliteGatewayTest.journalThatWasKilledDuringItsFenceAcceptsNewKeysAfterPruning` is expected to fail.
