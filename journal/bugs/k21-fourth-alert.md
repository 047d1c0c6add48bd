# K21: a validator that had used its three alerts could be blocked

**Found by** a reviewer (a model), by reading; see [fork alerts](../fork-alerts.md). It has not been shown on real processes.

**Cause.** A validator with an empty disk had forgotten the forkers. It admitted a forker's units until the proof arrived, and then needed an alert
for them. Peers sign three per sender and forker, so after two alerts and two lost disks, its units could depend on one that no peer would admit.

**Fix.** A recovering validator admits no unit until q - 1 peers have reported no forker that it does not know. An honest signer of each of its
certified alerts is among them. So a lost disk costs no alert. Letting the signers' counts expire was rejected without building: liars could then
make every validator sign and sync alerts for ever.

A restored backup still replays the forker's units in its log, and may need the third alert for them. Two different such backups in one epoch could need a fourth.

**Test.** `VariantQuotaTest.lostDisksCauseNoAlertAlthoughTheForkerIsFasterThanItsProof` failed without the fix, with a third alert.
`AlertDurabilityTest.secondAlertOfAWipedValidatorIsCertified` now needs statuses that omit the forker. That class covers clusters with a peer
of release 0.1.0, and `VariantQuotaTest.demandedAlertIsRepeatedUnchangedAfterAPowerLoss` now covers the alerts of a quota.

**Cost.** A recovering validator drops the units of about its first round trip, and fetches them later.
