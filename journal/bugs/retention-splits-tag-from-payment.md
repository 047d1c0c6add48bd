# The key retention removed a lost key's tag before its payment

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) that reviewed the [tags of all keys](lost-key-other-payload.md), on real processes. It was never released.

**Symptom.** One retention after a restore, new keys with a lost key's payload got 422, and the payload's reference got that key's receipt.

**Cause.** The retention could end a batch between the two orphans. An instruction without a preceding tag counts as one from before the tags.

**Fix.** A tag's removal removes the instruction after it.

**Test.** `StaleJournalContract.retentionRemovesAnOrphanWithItsTag`.

**Cost.** Up to two more queries for each removal, in a journal that has orphans.
