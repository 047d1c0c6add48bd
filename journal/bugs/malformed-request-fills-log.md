# An undecodable request wrote a stack trace to the log

**Found by** an independent tester (a model) of upgrades and access control.

**Symptom.** A revoked key sent the byte `ff`, got `UNKNOWN` without an `ApiError`, and added 6.8 KB to the log each time.

**Cause.** gRPC's own marshaller threw, and its executor logged the exception.

**Fix.** `RequestParsing` wraps every method, and ends the call with `MALFORMED`.

**Test.** `RequestParsingTest.refusesARevokedKeysUndecodableOrPaddedQuery`. It failed without the fix, and the reproduction passes.

**Cost.** None.
