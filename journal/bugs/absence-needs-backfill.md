# An absence was UNAVAILABLE until backfill had ended

**Found by.** An independent tester (a model) that checked clients' records, after another one's lead.

**Symptom.** `findReceipt` of an unused number needs `NOT_FOUND` from a quorum. A validator with a gap in its history answered `UNAVAILABLE`, so more than f newcomers, or one beside f faulty validators, failed the call for the whole backfill.

**Cause.** `ReceiptQuery` required a complete archive. But it reads the absence from the ledger's state, which a snapshot restores completely, and from which `GetGatewayStatus` already answered.

**Fix.** The condition is removed. A current validator still answers `UNAVAILABLE` for a final number whose block it lacks.

**Test.** `ReceiptStreamTest.answersNotFoundBeforeBackfillHasEnded`, which gets `UNAVAILABLE` without the fix. It replaces the opposite assertion for an unused number in `reportsMissingHistoryAsUnavailable`. The tester's script, in which 8 of 8 calls failed, passes.

**Cost.** None.
