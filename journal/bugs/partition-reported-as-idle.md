# A reader that was cut off reported an idle cluster

**Found by.** An independent tester (a model) of the readers.

**Symptom.** For 35 s `getLastError()` was null, while a quorum went on ordering.

**Cause.** One responsive source that had supplied all known entries counted as up to date.

**Fix.** The reader must also have verified a newer checkpoint within 5 s.

**Test.** `EntryReaderTest.reportsAnIdleClusterOnlyWhileItsCheckpointsAdvance`, which failed without the fix.

**Cost.** A new reader reports an error, not an idle cluster, until it has seen a second checkpoint.
