# findReceipt denied a confirmed payment

**Found by.** A developer (a model), by reading.

**Symptom.** `ClusterClient.findReceipt` returned empty for a final number, and `findClient` for an enrolled key, if a quorum lacked its block:
f liars, a signer of the checkpoint that has restarted, and honest validators that lag but count as current for 5 s. Shown with fake validators only.

**Cause.** Both trusted `NOT_FOUND` from any quorum. `HistoryClient` already had the right rule, in private methods.

**Fix.** That rule is now `HistoryCaller`, which both clients use. After a quorum's `NOT_FOUND` it waits for a block that is newer than the call, and asks
again, only validators that have certified that block.

**Test.** `CurrentAnswerTest.findsAReceiptThatAQuorumLacksAtFirst` and `findsAClientThatAQuorumLacksAtFirst`; both failed without the fix.

**Cost.** An absence takes a new block and two more connections to each validator, and is `UNAVAILABLE` while ordering is paused. A receipt that exists costs nothing more.

**Second attempt.** An independent tester (a model) of this fix found that a revoked gateway got `REVOKED` instead of an absence, because it may not call `GetStatus`. Its absences now
count from validators that have its revocation. `CurrentAnswerTest.provesAnAbsenceToARevokedGateway` failed without that.

**Same mistake.** `NOT_ENROLLED` also trusts a quorum, but a key that no validator knows cannot ask for a new block. It is documented as retryable just after an enrolment.
