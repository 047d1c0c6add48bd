# `/maintenancez` permitted a restart that then failed

**Found by:** an independent test.

**How it showed:** A token had been restored without the wrapping key of the current shares. The validator kept signing from memory, and could not start again.

**Cause:** The check asked only whether the cluster can do without the validator.

**Fix:** Each request that would get 200 also unwraps the current secrets again, for at most 1 s. An HSM that does not answer is no obstacle, because a restart is the remedy for some such outages.

**Test:** `ValidatorSecretsTest.findsASecretThatOnlyTheRunningProcessCanStillRead` covers the check, but not its endpoint.

**Cost:** A few HSM calls per request. `nauset status` does not include this check.
