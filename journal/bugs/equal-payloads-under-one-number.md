# Two processes got one FINAL for equal payloads under a supplied or resumed number

**Found by** the design of [request digests](../client-request-digests.md), and listed as a limit until an independent review asked for an attempt.

**Cause.** Only an assigned number had a request digest, and only in memory, so a saved instruction matched by its content.

**Fix.** `Gateway.prepareInstruction` draws the digest, and `encode()` saves it, as TypeScript's records do. An entry is `FINAL` for such an instruction only with that digest, under any kind of number. The manual's recovery
uses it. Instructions that release 0.4.0 saved have none, and match as before.

**Rejected.** Drawing the digest in `sealInstruction`. An application of 0.4.0 may prepare an unsealed instruction again after a crash, which gives equal bytes. With a new digest it would get `CONFLICT` for a paid instruction, and pay twice.

**What has no fix.** Take two runs in which a process calls `submit(5, payload)` and gets `FINAL`, and a second process then makes the same call. In one, the second process repeats the payment after a crash, and must get `FINAL`.
In the other, it makes an equal but distinct payment, and must get `CONFLICT`. The library's and the cluster's inputs are identical, so no implementation answers both rightly. The application must pass something that differs,
which is the prepared instruction. Under protocol version 3, a leaf has no field besides the payload, so two equal envelopes under one number give the same entry; activating version 4 is the fix.

**Test.** `SharedKeyTest.equalPreparedInstructionOfAnotherProcessIsAConflict` and `ActivationTest.preparedInstructionIsSignedInTheEarlierFormatWithoutItsRequestDigest`.
`SharedKeyTest.equalPayloadOfAnotherProcessUnderASuppliedNumberIsAConflict` is expected to fail.

**Cost.** 18 bytes per instruction under a supplied number. Release 0.4.0 cannot decode a saved instruction that has a digest.
