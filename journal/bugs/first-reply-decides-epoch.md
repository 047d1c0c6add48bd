# One reply decided the newest epoch

**Found by.** A model that read the code; it was not shown on processes.

**Symptom.** `status`, `reconfigure` and `ClusterClient.fetchEpochs` could use an old committee if the first validator to answer
lagged or lied.

**Cause.** They stopped at the first reply.

**Fix.** `fetchEpochs` waits for a quorum of the newest epoch, or for the end of all calls, and the commands use it.

**Test.** `EpochFollowingTest.fetchesAnEpochThatTheFirstValidatorsConceal`, which failed without the fix.

**Cost.** A connection to every validator, and 5 s if more than f are silent.
