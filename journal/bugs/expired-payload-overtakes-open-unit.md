# An expired payload returned to the queue ahead of an earlier unit

**Found by** simulation seed 339, as a violation of `returned_envelopes`. No release has this bug.

**Cause.** A payload that expired while its creator paused was queued again at once, although an earlier own unit was still open. Its envelopes then preceded that unit's, which an ordered gateway's must not.

**Fix.** The open units' envelopes return first, as they do when a block omits a later unit.

**Cost.** If such a unit is ordered after all, its envelopes travel twice, and the ledger skips the copies.

**Test.** `StagedPayloadsTest.expiredPayloadReturnsAfterTheEnvelopesOfAnEarlierOpenUnit` failed without the fix.
