# A validator of the previous release voted in a version 3 epoch

**Found by.** A tester (a model) who reviewed the fixes at the epoch boundary, on real processes.

**How it showed.** Version 3 was activated beside one such validator, without a warning. Its peers counted it as a signer. At the
first tagged cancellation it built another block and exited, or ordering stopped after a stop that `/maintenancez` had permitted.

**Cause.** An activation needs only q validators, and the previous release checks the version only before it signs `ready`.

**Fix.** `propose` and `approve` refuse a version that an answering recipient lacks; the status has the new field
`newest_protocol_version`. In an epoch of version 3, validators ignore a member that connects with peer version 2, so it counts as
stopped everywhere. This release stops with a message at an epoch whose version it lacks.

**Rejected.** Withholding `ready` while an old peer is connected would let one liar block every activation.

**Test.** `MaintenanceTest.peerWhoseReleaseLacksTheEpochsVersionCountsAsStopped` and
`EpochFailureTest.validatorStopsBeforeAnEpochWhoseVersionItLacks`, which failed without the fix, and
`ProposalReviewTest.refusesAVersionThatARunningValidatorLacks`.

**Cost.** The previous release cannot be changed, so an ignored validator may still report itself ready while none of its units is
ordered. A liar that reports an old version makes members propose the activation with `--absent`.
