# A restarted signer omitted a confirmed payment

**Found by.** An independent tester (a model) of the first fixes of the client.

**Symptom.** With one liar of four, after a crash of all validators just after a receipt, a stale start got `FINAL` with the
earlier receipt in 1 of 10 crashes, and `findReceipt` denied a confirmed payment in 2.

**Cause.** The [history check](bug-k4-stale-start.md), discovery and `findReceipt` rely on a checkpoint's signers to report its
entries. But a crash loses decided blocks that are not yet stored, and a restarted validator counted as current as soon as it was
active.

**Fix.** It gives no gateway status and no `NOT_FOUND` for a gateway's number until it has decided a block at the last round that
it had signed before its start.

**Test.** `AccessControlTest.restartedValidatorDeniesNoEntryUntilItHasDecidedItsEarlierRounds`, which failed without the fix.

**Cost.** After a crash of all validators, those answers wait for a few more rounds. Validators of earlier releases lack the rule.
By reasoning, one case remains: beside f liars, a signer whose own units were behind that block crashes and restarts, while
another honest validator keeps running, has not decided the block for all that time, and still counts as current, which lasts 5 s.
Closing it would make every status call wait for about four rounds.
