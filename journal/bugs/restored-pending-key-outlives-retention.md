# A key that was pending in an old backup got its old receipt

**Found by** an independent test, on real processes.

**How it showed.** A backup with a pending key was restored 30 days after that key's payment. A new, equal payment under the key got `final` with the old receipt.

**Cause.** The [first fix](key-outlives-retention.md) took a pending row for proof that its caller had not got the outcome yet. A restored row looks the same as that of an instance that was down.

**Fix.** Every outcome that is read in a replay, or from a pruned range, is marked. Once its block is older than the retention, a `PUT` gets 422 until the row expires. A `GET` still gets the outcome.
Outcomes of release 0.3.0 have no mark, and all count as replayed.

**Test.** `KeyReuseTest.keyThatIsPendingInAnOldBackup…`. The simulator's checker accepts this 422 for an entry that is older than the retention and precedes an `open_session` or the revocation.

**Cost.** After a restart of an intact journal, the keys that were pending get 422 at the end of their retention, for as long as the restart took.
