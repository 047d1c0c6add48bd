# `/maintenancez` permitted a wipe that stopped the next epoch for good

**Found by.** A tester (a model) who reviewed the fixes at the epoch boundary, on real processes.

**How it showed.** A validator that had signed `ready` answered 200 and was wiped. The epoch ended before it had recovered, and
the next committee, which had an absent member, lacked a quorum for good.

**Cause.** The check considered only the current committee, and a `ready` signature stays valid after its signer has lost its
record.

**Fix.** While a change runs, each of its recipients answers 503 for a wipe. From `preparing` on, a restart also needs connections
to q' other recipients.

**Test.** `MaintenanceTest.recipientOfAPreparingChangeIsNeeded` and `recipientWithASpareMayRestartButKeepsItsData`. Both failed
without the fix. `observerThatARunningChangeGivesSharesKeepsItsData` fails if the rule covers only voters. The reproduction passes.

**Cost.** A planned disk replacement waits for the change or its cancellation.
