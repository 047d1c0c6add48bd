# Under protocol version 4, two processes both got FINAL for one payment

**Found by** an independent test.

**Symptom.** On an upgraded cluster, two processes with one key and no epoch file each submitted an equal payload. In 4 of 10 trials, both got `FINAL` with one position.

**Cause.** A gateway started in the format of its last known epoch, which has no request digest. A freshness proof permitted it to sign, although that proof's block had the new format. After the refusal it
signed again, still without a digest, and matched the entry by its payload.

**Fix.** An entry of the new format belongs to an assigned number only if it has that instruction's digest, and an instruction gets one when it is signed again. That also covers an idle gateway that has missed
the activation. Only an entry of the earlier format matches by its payload. A freshness proof of the new format makes the gateway fetch the epochs at once, and counts only if that succeeds. The driver signs nothing
between another thread's verification of the activation and its own change of format.

**Test.** `ActivationTest.signsNothingInTheEarlierFormatAfterAFreshBlockOfTheNewOne`, `rejectsAnEqualPayloadOfTheNewFormatForAnInstructionOfTheEarlierOne` and `signsOpenEnvelopesAgainWithARequestDigest`.
The last one had asserted the missing digest.

**Cost.** An instruction that is open during the activation grows by 18 bytes, and is cancelled if it then exceeds `max_envelope_bytes`.
