# An idle TypeScript client added up errors of any age

**Found by** an independent test, by reading.

**Symptom.** Validators that each refused a client for a while, at different times, could together reach the threshold that closes it.

**Cause.** Only new data or a new epoch removed a claim, and a reconnection only one of `NOT_ENROLLED`.

**Fix.** A claim expires after 300 s, or 10 s per validator if that is longer, as in Java.

**Test.** "forgets the claim of a validator that it does not ask again" in `gateway-failover.test.ts`.

**Cost.** None.
