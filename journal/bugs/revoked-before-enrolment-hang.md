# A key that was revoked before its enrolment never left `recovering`

**Found by.** An independent tester (a model) of the durable gateway, on real processes.

**How it showed.** `/readyz` stayed at `ordinal=1`.

**Cause.** The journal skips ordinal 0 for the enrolment, but this revocation has it.

**Fix.** For a revoked key without a recorded receipt, the stream starts at 0.

**Test.** `DurableGatewayContract.keyThatWasRevokedBeforeItsEnrolmentAnswersRevoked` failed without the fix. The reproduction passes.

**Cost.** None.
