# With many keys in the token, every erasure timed out

**Found by** an independent test of the HSM's timeout, with 600 keys of other applications and 20 ms per call. No release has this bug.

**Cause.** All labels were read in one operation, to which the timeout of 10 s applied. So the validator reported an outage, and destroyed no unused wrapping key.

**Fix.** Each label is an operation of its own, and a key that has gone meanwhile is skipped.

**Test.** None in the project, because it would have to time the calls. The reproduction passes.

## Later: the listing is gone

**Found by** another independent test, with 20 ms per call. With 10,000 foreign keys, the search itself took 625 calls within one timeout, so the HSM counted as unavailable every 40 s. With 5,000, reading the labels delayed the next reconfiguration by 116 s.

**Fix.** The token is no longer listed. The epoch proofs give the counters of all attempts, and so every label that this validator can have used. Each is searched once per process. Larger pages were rejected, because every foreign label would still be read.

**Cost.** After a start, two searches per earlier attempt, about 0.16 s at 20 ms per call, precede this validator's part in a change.

**Test.** No test can show the listing, because its method is deleted, with `listsTheWrappingKeysOfOneScope`. `ValidatorSecretsTest.destroysTheWrappingKeysOfLostFilesOnceItHoldsLaterShares` keeps its assertions, and has a later attempt too.

**Later.** `Pkcs11HsmTest.keysOfOtherApplicationsAddNoCallToAnErasure` counts the calls beside 40 foreign keys. With a listing put back into the erasure, it failed with 47 instead of 5.
