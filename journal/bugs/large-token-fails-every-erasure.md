# With many keys in the token, every erasure timed out

**Found by** an independent test of the HSM's timeout, with 600 keys of other applications and 20 ms per call. No release has this bug.

**Cause.** All labels were read in one operation, to which the timeout of 10 s applied. So the validator reported an outage, and destroyed no unused wrapping key.

**Fix.** Each label is an operation of its own, and a key that has gone meanwhile is skipped.

**Test.** None in the project, because it would have to time the calls. The reproduction passes.
