# One pruned receipt made an intact journal unusable

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by.** An independent tester (a model) of the durable gateway, on real processes.

**How it showed.** The service was stopped with a pending key, the validators pruned its receipt, and every start exited with 1.

**Cause.** `PRUNED` was fatal for the whole journal, and SIGTERM waited for nothing.

**Fix.** After SIGTERM the service waits up to 3 s for its pending rows and its fence. If pending rows account for every missing ordinal,
the session continues after them, and only those keys get 410. If the missing entries may include fenced numbers, any of them could be a
lost key's payment, so the service answers known keys, and refuses unknown ones with 422 for the key retention. That needs SIGKILL or a
partition during a start, until the pruning. After a pruned revocation, it answers the decided keys.

**Why the refusal stays.** Let the journal be a copy, whose lost successor's instruction wins a number against the fence. After the pruning,
the journal and all that the validators retain equal those of an intact journal whose cancellation won.
`StaleJournalContract.prunedFenceRefusesOnlyUnknownKeys` builds both cases.

**Test.** `DurableGatewayContract.prunedReceiptCostsOnlyItsOwnKey` and `drainCompletesTheFence` failed without the fixes.
`SqliteGatewayTest.journalThatWasKilledDuringItsFenceAcceptsNewKeysAfterPruning` is expected to fail. The reproduction passes.

**Cost.** A stop, and so a planned takeover, takes up to 3 s longer.
