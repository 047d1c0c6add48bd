# An idle gateway learned of no epoch

**Found by.** An independent tester (a model) of reconfiguration.

**Symptom.** After the other validators had moved and its own had crashed, a gateway dialed the old addresses for ever.

**Cause.** Validators report their epoch only with a reply, and an idle gateway made no call.

**Fix.** An idle gateway asks one of its links in turn every 5 s.

**Rejected or failed.** A timer with jitter inside the router's step added tasks beyond the routing model's limit. Polling while
envelopes were open raised the duplicates of one of its rows from at most 25% to 26%.

**Test.** `EpochFollowingTest.idleGatewayLearnsOfAnEpochForItsContext`, which failed without the fix.

**Cost.** One status call per idle gateway and 5 s.
