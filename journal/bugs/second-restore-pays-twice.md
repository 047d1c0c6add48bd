# A return to an abandoned journal paid its backlog twice

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by.** The author of the short fence (a model), by reading, and an independent tester (a model) on real processes. It was never
released.

**How it showed.** A journal with a backlog was replaced by an older copy, which paid the retries. After a failback, the first journal
signed its rows.

**Cause.** The older copy's fence covers the numbers that were signed, but not the rows above them.

**Fix.** That fence always takes the number of one of the abandoned journal's rows, before the copy pays anything. From that receipt on, all
its rows are displaced, durably: they sign only untagged cancellations, and are forgotten if one wins or the key is revoked. The retry then
finds the orphan.

**Test.** `StaleJournalContract.returnToAnAbandonedJournalDoesNotSignTheRowsThatItsReplacementHasPaid` and
`rowsOfAnAbandonedJournalAreNotAnsweredAsRevoked` failed before the fix. The reproduction passes.

**Cost.** After a failback, a key that got 202 from the abandoned journal needs its retry.
