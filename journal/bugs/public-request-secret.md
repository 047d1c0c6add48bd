# A custom signing key silently used a public request secret

**Found by** a review of the documented limits.

**Cause.** Without a secret, the client ID keyed the request digests, so every reader could test guesses of idempotency keys.

**Fix.** The durable gateway refuses such credentials, as it does for a key in an HSM. A key's secret must never change, so one that has run that way passes its client ID explicitly, and still cannot seal.

**Test.** `RequestSecretTest.secretIsConfiguredOrDerivedFromTheSeed`.
