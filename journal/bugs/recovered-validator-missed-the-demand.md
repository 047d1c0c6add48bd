# A recovered validator missed the demand for staging

**Found by** an independent test. After one demand in epoch 2, a validator replaced its disk and never staged. Once a quorum needed it, every round waited for the stall timer: 1.4 blocks a second, and a p99 of 4.3 to 6.7 s for as long as the demand lasted.

**Cause.** A demand was sent only at a connection, and when its end changed. The empty validator connected in epoch 0, where it drops messages of epoch 2. One that lags by over 131,072 rounds shortens the demand instead.

**Fix.** Validators repeat an active demand every second, and likewise a report that names any withholder. Votes need no repetition, because a creator asks for them again.

**Test.** `StagingDemandTest.validatorThatHasDroppedTheDemandLearnsOfIt`. No test covers the repeated report.
