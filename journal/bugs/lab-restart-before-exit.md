# A test restarted a host before its killed validator had ended

**Found by** a developer (a model), by running the Java tests on two busy cores.

**Symptom.** `ClusterRunTest.runsThePartsSeparatelyAndResumesACrashedHost` failed once: the restarted validator could not bind its metrics port.

**Cause.** The test sent SIGKILL to the validator and started the host again at once. The peers' logs show that the old listener still
accepted connections, without answering, several seconds later. Why the process took so long to end is unknown.

**Fix.** The test waits until the validator's three ports are free. Its limits and workload are unchanged.
