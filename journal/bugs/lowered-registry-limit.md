# `member clients` failed for good after the registry limits were lowered

**Found by** an independent tester (a model) of reconfiguration.

**Symptom.** `invalid reply: clientCount=4; expected 0 to 3`.

**Cause.** The reply was bounded by the current epoch's limits, but clients stay registered.

**Fix.** The bound uses the highest limits of all epochs.

**Test.** `ReconfigureProcessTest.useChangedLimits`. It failed without the fix, and the reproduction passes.

**Cost.** None.
