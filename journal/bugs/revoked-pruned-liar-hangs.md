# One false NOT_FOUND kept a revoked gateway waiting

**Found by.** An independent tester (a model) of the first fixes of the client.

**Symptom.** The outcome of a pruned, resumed number stayed pending for ever. The fix of `resumed-final-revoked` had introduced
that.

**Cause.** A validator that had denied the number was never asked again, but the rule for `PRUNED` needs a new answer from it.

**Fix.** Once any validator has answered `PRUNED`, all others are asked in every pass.

**Test.** `GatewayHistoryTest.reportsPrunedAfterTheRevocationAlthoughAValidatorDeniesTheReceipt`, which failed without the fix.

**Cost.** None.
