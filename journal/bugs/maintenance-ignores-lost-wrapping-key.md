# `/maintenancez` permitted a restart that then failed

**Found by:** an independent test.

**How it showed:** A token had been restored without the wrapping key of the current shares. The validator kept signing from memory, and could not start again.

**Cause:** The check asked only whether the cluster can do without the validator.

**Fix:** Each request that would get 200 also unwraps the current secrets again, for at most 1 s. An HSM that does not answer is no obstacle, because a restart is the remedy for some such outages.

**Test:** `ValidatorSecretsTest.findsASecretThatOnlyTheRunningProcessCanStillRead` covers the check, but not its endpoint.

**Cost:** A few HSM calls per request. `nauset status` does not include this check.

## Later: a slow HSM hid the loss

**Found by** an independent test, by reading. A check of over 1 s counted as a success, and the next request discarded its result and started another.

**Fix.** `SecretCheck` answers a request whose check is late with the last result of the past minute, and otherwise with 503 and that cause.

**Cost.** With a slow or hung HSM, the first request gets 503. A hung call ends after 10 s, and then is no obstacle. A poller with a period above a minute never gets 200 from a slow HSM.

**Test.** `SecretCheckTest`, whose two cases fail if a late check counts as a success.

The first fix's test fails too if `findLostSecret` reports nothing.
