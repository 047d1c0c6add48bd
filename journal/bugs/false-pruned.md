# PRUNED was reported for data that a validator served

**Replaced** by [one rule for all queries](../quorum-query.md).

**Found by.** Independent testers (models) of storage, of the client library and of the readers.

**Symptom.** A repeated number failed with `PRUNED` while archives held its receipt (`gateway-false-pruned`,
`pruned-at-minority`). A reader failed after a short outage (`reader-false-pruned`), and while an archive was streaming to it over
a slow link (`false-pruned-while-streaming`).

**Cause.** Lookups and the enrolment's receipt gave up after f + 1 answers. `ErrorTally` counted failures from before the
question, and status timeouts of a working stream.

**Fix.** `ErrorTally.findPrunedError` is the only rule: a quorum has answered `PRUNED`, and each other validator has been asked
and still fails, or has delivered nothing, 10 s later. Lookups and one-off queries ask again until that holds. `NOT_ENROLLED`
needs a quorum too, so that f + 1 retired or lagging validators and some failures no longer suffice.

**Test.** `ErrorTallyTest`, and `GatewayHistoryTest.findsAReceiptAtTheOnlyArchiveAfterItsRestart` and
`reportsPrunedOnlyWithAQuorumOfSuchAnswers`; they failed without the fix. An earlier case of `ErrorTallyTest` expected `PRUNED`
although one validator had never been asked, and was replaced.

**Cost.** With one validator down, a true `PRUNED` takes 10 s longer. With more than f down, the client waits or reports
`UNAVAILABLE`.
