# An idle gateway kept a receipt source that was cut off

**Found by.** An independent tester (a model) of a record of clients' requests.

**Symptom.** A revoked durable gateway stayed in `recovering` while its own validator had no peers.

**Cause.** Only a late envelope made the router change its source.

**Fix.** An idle gateway also streams from a link whose status shows a receipt that it lacks.

**Test.** `GatewayHistoryTest.learnsOfItsRevocationWhileIdleAlthoughItsValidatorLags`, which failed without the fix.

**Cost.** A liar can make an idle gateway open one stream per status call.
