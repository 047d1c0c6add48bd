# A cut-off validator made the durable gateway reject a valid payload

**Found by** an independent tester (a model) of the clients and connectors, on real processes.

**Symptom.** A change raised `max_payload_bytes` while the idle gateway's validator was cut off. A payload within the new limit got `MALFORMED`,
which callers do not repeat, for 5 to 15 s.

**Cause.** A remainder of [the raised limit](raised-payload-limit.md): one validator's status confirmed the committee for 10 s.

**Fix.** A new key that exceeds the known limits waits until a quorum has reported its epoch after the request. It then gets `MALFORMED`, or
`UNAVAILABLE` if the limits have changed or no quorum answers. That also removes the 2 s of the poll interval.

**Rejected.** Ignoring a status with an old checkpoint depends on the local clock. Polling a quorum connects every gateway to every validator.

**Test.** `SqliteGatewayTest.oneValidatorDoesNotConfirmThePayloadLimit` and `payloadWithinALimitThatTheConfirmationRevealsIsNotMalformed`.

**Cost.** Such a refusal takes a connection to each validator, at most four times a second, and needs a quorum.
