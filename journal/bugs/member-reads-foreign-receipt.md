# A member key read another member's registrations

**Found by** an independent tester (a model) of upgrades and access control.

**Symptom.** `GetGateway` returned the enrolment and revocation receipts of another member's client.

**Cause.** The call lacked the check that `FindReceipt` has.

**Fix.** It uses the same check.

**Test.** `AccessControlTest.refusesAMemberKeyTheRegistrationOfAnotherMembersClient`. It failed without the fix, and the reproduction
passes. `reportsStatusAndRegistrations` had read a foreign registration, and now reads its member's own.

**Cost.** `ClusterClient.findClient` with a member key gets `FORBIDDEN` for another member's client. A reader's key still works.
