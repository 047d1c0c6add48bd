# A row that had counted as pruned could take another key's receipt

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** the gateway's fixer (a model), from a tester's lead. It was never released.

**Symptom.** In a test with the fake cluster, a key that was never signed became `final` once a validator served the receipts up to a pruned revocation.

**Cause.** Each pending row had [become an outcome without a receipt](pruned-revocation-blocks-journal.md). So another journal's fence displaced
none, and its payment matched by number and payload.

**Fix.** The rows stay pending in the journal, and only the session answers them with 410. A row that the skip of pruned receipts has decided
keeps its displacement.

**Test.** `StaleJournalContract.unsignedRowTakesNoOtherKeysReceiptAfterAPrunedRevocation`.

**Cost.** The journal keeps those rows' payloads.
