# TypeScript `close()` did not end `readEntries`

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** The iterator went on after `close()`, and then waited for ever for a frozen validator.

**Cause.** Closing a gRPC client does not cancel started calls, and the probes then failed with an error that was ignored.

**Fix.** `close()` cancels the entry streams.

**Test.** "ends a waiting reader when its connection is closed" in `cluster.test.ts`. It failed without the fix, and the reproduction
passes.

**Cost.** None.
