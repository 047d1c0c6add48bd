# A failing object store made a receipt lookup answer `PRUNED`

**Found by** an independent test. Its two relatives below were suspected by reading.

**How it showed.** A lookup by sequence number waited behind two slow ones, and its own read then got a 503 from the store. The answer was `PRUNED` for a payment that the same call returned seconds later.

**Cause.** The diagnosis of a miss was computed before the lookup, so that a block which appears meanwhile is not reported as deleted. It therefore could not know that the lookup itself would fail.

**Fix.** `ArchiveMiss.confirmError`: `PRUNED` must hold before and after the lookup, and if the index has found a position, that position decides. `ReceiptQuery` and `ReceiptStream` use it.

| Relative | Cause | Fix |
|---|---|---|
| "Retention has deleted the receipt" for an enrolment or revocation that was only uncertified or unreadable | The client concluded that from any first retained position above 0 | It asks with `GetGatewayRequest.requires_receipt`, and the validator diagnoses the miss as for any receipt (`RegistrationQuery`) |
| `NOT_ENROLLED` from validators that lost the enrolment's block in a power loss | Only observers checked that they were current | `StalenessCheck`, which already guarded a gateway's status, also guards this denial |

**Rejected.** Diagnosing in the client from the status's heights, because a status does not show a read error. Failing every `GetGateway` without a receipt, because its other callers need only the identity.

**Tests.** `HistoryServiceTest.doesNotReportAnIndexedButUnreadableReceiptAsPruned` and `reportsARequiredRegistrationAsPrunedOnlyIfItIsDeleted`, `MemberClientTest.doesNotReportAnUncertifiedRevocationAsPruned`,
and `AccessControlTest.restartedValidatorDeniesNoEnrolmentUntilItHasDecidedItsEarlierRounds`.

**Cost.** While ordering is paused, an unknown key gets `UNAVAILABLE`, with the key in the message, instead of `NOT_ENROLLED`. Validators of release 0.4.0 ignore the new field, so until a quorum is upgraded,
repeating a registration whose receipt is pruned gives `UNAVAILABLE`.
