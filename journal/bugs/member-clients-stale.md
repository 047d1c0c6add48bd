# A cut-off validator listed a revoked gateway as valid

**Found by** an independent tester (a model) of readers and settlement.

**Symptom.** `member clients` omitted an enrolled gateway and showed a revoked one as valid, with exit code 0.

**Cause.** `ListClients` did not check whether the validator is current.

**Fix.** The validator refuses while it is stale. That check allows 5 s, so the client also asks only a validator that has reached the
[current end](stale-end-position.md).

**Test.** `AccessControlTest.cutOffValidatorReportsNoClientAsValid`. It failed without the fix, and the reproduction passes.

**Cost.** The wait for a block, and no list while ordering is paused.
