# Repeats were answered at 5 per second behind a lying validator

**Found by.** An independent tester (a model) of the first fixes of the client.

**Symptom.** 192 of 600 repeated numbers had an outcome after 40 s.

**Cause.** `NOT_FOUND` dropped a lookup, and only 16 late numbers were repeated every 2 s.

**Fix.** If one of those is found, all are looked up at that validator. A number that the gateway has seen as final goes to the
next validator at once.

**Test.** `GatewayHistoryTest.answersRepeatsPromptlyAlthoughItsValidatorDeniesThem`, which failed without the fix.

**Cost.** None.
