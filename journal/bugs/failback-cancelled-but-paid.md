# Before protocol version 3, a failback answered `cancelled` for a paid key

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) of the clients, on real processes.

**Symptom.** A cut-off gateway accepted a `PUT` and a `DELETE`. A stale replica was promoted, and paid the repeated `PUT`. After a failback, the
key was `cancelled`.

**Cause.** Without a tag, the row's cancellation equals the one in the other journal's fence, which precedes every other sign of that journal.

**Fix.** `CancellationCheck` holds such a receipt until the session has all receipts up to an end of the history that a quorum reported
afterwards. If one is foreign, the row is forgotten, so the retry finds the payment. A running instance stops instead.

**Test.** `StaleJournalContract.failbackDoesNotTakeTheOtherJournalsFenceForAnUntaggedCancellation` and
`runningInstanceDoesNotTakeAnotherFenceForAnUntaggedCancellation`.

**Cost.** Before protocol version 3, a cancellation takes one more round trip, and a connection to each validator.
