# One failure of a local key failed every later signature

**Found by** an independent test, by reading.

**Symptom.** After a local `SigningKey` had thrown `KeyUnavailableException` once, which its contract permits only a remote one, the gateway retried for ever.

**Cause.** `EnvelopeSigner` chained each result to the previous one, and dropped the previous failure only for a remote key.

**Fix.** It drops it for every key.

**Test.** `EnvelopeSignerTest.signsAgainAfterALocalKeyHasFailedOnce`.

**Cost.** None.
