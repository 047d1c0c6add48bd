# A standby that was reconfigured as a validator exited at its demotion

**Found by** an independent test. After `observer demote`, and at every later start, the process exited because its data was in a later epoch than its proofs.

**Cause.** The promoted validator stores proofs in its key directory, and the observer read only its own.

**Fix.** A standby's observer, `check-standby` and `promote` read both directories. Unreadable files of the validator give only a warning, because a demotion is the remedy for a validator that cannot start.

**Test.** `StoredReleaseTest.demotedStandbyKnowsTheEpochsOfItsValidator`. The reproduction passes.
