# A recovered payment was forgotten seconds after its outcome

**Found by.** An independent tester (a model) of the durable gateway, on real processes.

**How it showed.** A payment became final after a long outage, with a block time from before it. After a journal loss, its retry paid again.

**Cause.** An orphan's retention counted from its block time alone.

**Fix.** It counts from the later of that and the recovery.

**Test.** `StaleJournalContract.orphanWithAnOldBlockTimeIsKeptForTheWholeRetention` failed without the fix. The reproduction passes.

**Cost.** An empty journal keeps the key's whole retained history for one retention.
