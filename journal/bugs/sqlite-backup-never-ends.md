# The documented SQLite backup did not end under load

**Found by.** An independent tester (a model) of the durable gateway, on real processes.

**How it showed.** `.backup` ran for as long as payments arrived.

**Cause.** SQLite restarts it after every write by another connection.

**Fix.** The manual gives `VACUUM INTO`, which reads one snapshot.

**Test.** `StaleJournalContract.rollbackInPlaceFencesEveryWithheldInstruction` backs up with it. The reproduction had to be adapted to the
new command; that copy also restores the backup.

**Cost.** None.
