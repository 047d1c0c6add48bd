# A restarted signer omitted a confirmed payment

**Replaced** in protocol version 4 by [request digests](../client-request-digests.md).

**Found by.** An independent tester (a model) of the first fixes of the client.

**Symptom.** With one liar of four, after a crash of all validators just after a receipt, a stale start got `FINAL` with the
earlier receipt in 1 of 10 crashes, and `findReceipt` denied a confirmed payment in 2.

**Cause.** The [history check](k4-stale-start.md), discovery and `findReceipt` rely on a checkpoint's signers to report its
entries. But a crash loses decided blocks that are not yet stored, and a restarted validator counted as current as soon as it was
active.

**Fix.** It gives no gateway status and no `NOT_FOUND` for a gateway's number until it has decided a block at the last round that
it had signed before its start.

**Test.** `AccessControlTest.restartedValidatorDeniesNoEntryUntilItHasDecidedItsEarlierRounds`, which failed without the fix.

**Cost.** After a crash of all validators, those answers wait for a few more rounds. Validators of earlier releases lack the rule.

**Second cause.** By reasoning, a quorum could still omit an entry: f liars, a signer whose own units were behind that block and that has restarted, and
honest validators that lag but count as current for 5 s. The history check therefore relies on no status any more, but on a freshness proof.
`GatewayHistoryTest.reportsAnEarlierEqualPaymentAsAConflictAlthoughAQuorumOmitsIt` shows it. A discovery that such a quorum misleads gives a start
that is too low, and so `CONFLICT`.
