# A reader that was cut off reported an idle cluster

**Found by.** An independent tester (a model) of the readers.

**Symptom.** For 35 s `getLastError()` was null, while a quorum went on ordering.

**Cause.** One responsive source that had supplied all known entries counted as up to date.

**Fix.** The reader must also have verified a newer checkpoint within 5 s.

**Test.** `EntryReaderTest.reportsAnIdleClusterOnlyWhileItsCheckpointsAdvance`, which failed without the fix.

**Cost.** A new reader reports an error, not an idle cluster, until it has seen a second checkpoint.

## Later: an old checkpoint that arrived late counted as progress

**Found by** an independent test, on real processes. Two of four validators returned at different heights, and the HTTP reader served empty pages for 5 s and was ready for 10 s.

**Fix.** In Java, TypeScript and the HTTP reader's `/readyz`, a higher checkpoint is no progress if block time has fallen 5 s behind the local time since the previous one arrived.
Comparing it with the wall clock was rejected: a reader whose clock is ahead would never be ready.

**Limit.** Two old checkpoints that arrive within 5 s of each other still count, for one timeout.

**Tests.** `EntryReaderTest.takesNoOldCheckpointThatArrivesLateForAnIdleCluster` and its counterpart in `readers.test.ts` failed without the fix. Only the reproduction covers `/readyz`.

**Left,** found by an independent test of that fix. A reader that starts beside a stopped cluster takes two old checkpoints that follow each other closely for progress, for 5 s, because the first one's age is unknown.
After a pause of 6 s, `/readyz` also failed for up to a further second in four of six pauses. No fix was tried, and neither has a test.
