# Envelopes that were forwarded after an epoch's end never got an outcome

**Found by** seeds 500291 and 500855 of the simulator at commit `029831e7`, as `progress_outcomes`. No release had it.

**Symptom.** A validator with a saturated uplink kept a few envelopes in flight for ever. They counted against its queue's limits, and their gateways had to resend them elsewhere.

**Cause.** An own unit's sync completed after its core had stopped. `ForwardingHandler.handleOwnUnit` then took envelopes from the queue, which all epochs share, and opened a batch that no
later block could settle. A wrong guess was that the budget of a 1 B/s uplink kept them queued.

**Fix.** `endEpoch` drops the ancestry, without which nothing is taken.

**Test.** `ForwardingHandlerTest.unitThatBecomesDurableAfterTheEpochTakesNothing`. Both seeds pass with the fix alone.
