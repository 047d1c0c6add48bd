# Enrolling a revoked client reported success

**Found by** an independent tester (a model) of the clients.

**Symptom.** `enrolClient` succeeded for a revoked client of the genesis file, and for any revoked client if the first validator was cut
off.

**Cause.** Genesis clients were not looked up, and one validator's "not revoked" was believed.

**Fix.** A stale validator reports no client as valid. `enrolClient` returns only when enough validators at the [current
end](stale-end-position.md) to include an honest one know no revocation, so a liar cannot hide one either.

**Test.** Two cases of `CurrentAnswerTest`, which failed without the fix. The reproduction passes.

**Cost.** Each enrolment waits for one more block.
