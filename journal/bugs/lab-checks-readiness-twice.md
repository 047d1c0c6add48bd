# A cluster run could fail its start although every validator had been ready

**Found by.** An independent tester (a model) of the core, once, on a busy machine.

**How it showed.** `nauset-lab run` reported "did not become ready" for a validator that was voting.

**Cause.** By reading: after its wait had succeeded, `LocalRun` probed every validator again, and one slow probe ended the run.

**Fix.** It probes again only after a timeout, to name the validator.

**Test.** `LocalRunTest.acceptsAClusterThatWasReadyOnce`, which fails with the second probe. The fault checks of a run are unchanged.

**Cost.** None.
