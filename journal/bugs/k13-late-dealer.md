# K13: a late dealer's record was never ordered

**Found by.** Simulation seed 3004491; an independent tester (a model) of the known bugs showed it on real processes.

**How it showed.** With `gc_depth` = 2 and a needed dealer 150 ms away, a change stayed in `dealing` while ordering continued.

**Cause.** Only the dealer put its record into a unit, and its units were always too old to be linked.

**Fix.** A validator whose complete `dealing` or `ready` record is not ordered within 4 s sends it to the current validators (peer
version 3). They verify it in the background task, keep one per sender, and include it after their own delay.

**Rejected.** A minimum `gc_depth` in the ceremony helps no existing cluster, and no validator that is later still.

**Test.** `EpochBoundaryTest.recordOfADealerWhoseUnitsAreAlwaysLateIsOrdered` has the seed's schedule: `gc_depth` = 2, one
validator that cannot deal, and a needed dealer whose units are late. It failed without the fix. The reproduction passes, also
with `gc_depth` = 100 and a delay of 3.5 s.

**Cost.** Up to one record per peer every 4 s while it is not ordered.

**Endless requeueing.** The late validator drops an envelope that another has made final, but it queued a revoked gateway's envelopes and
registrations that were in effect for ever. They now get that outcome when their unit expires
(`validatorWhoseUnitsAreAlwaysLateEndsTheEnvelopesThatCannotBecomeFinal`, which failed without that), and `progress_outcomes` has no exemption. An envelope that can
still become final is queued again without a limit. A first version gave up after three attempts, which broke the promise to a validator
whose output is blocked for longer.
