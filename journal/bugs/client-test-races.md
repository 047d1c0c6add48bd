# Tests on `FakeCluster` could fail intermittently

**Found by** running the client's tests in parallel loops on a busy machine, and by reading them. Only the first row was observed, in 1 of 19 runs. No product code was at fault.

| Tests | Cause | Fix |
|---|---|---|
| Any on `FakeCluster`, beside one that crashes a validator | Another process's cluster got the crashed validator's port. All have the same keys, so a reader verified the other's blocks, and a gateway added entries to it | A bound socket reserves the port until the cluster is closed |
| `FreshnessTest`, `neverTakesAnOldReceiptForANewInstructionWithTheSamePayload`, `reportsAUsedNumberAlthoughItsValidatorWithholdsReceipts` | An earlier entry's receipt could arrive before `submit`, which then assigns the next number | No validator answers until the calls have returned. `neverTakesAnAcknowledgedPayment…` now accepts only `CONFLICT` |
| `deliversReceiptsInOrdinalOrderOverOneConnection`, `resendsOrCancelsAfterACrashWithoutPayingTwice` | A handshake of over 0.7 s could make another validator the primary | The others are silent. `GatewayRoutingTest` checks the choice of home in simulated time |
| `keepsSubmissionOrderThroughRefusalsAndFailovers` | The limit could fall between `waitForCapacity`, which reserves nothing, and `submit` | It repeats a refused call |
| `cancelsAnInstructionThatNoValidatorIncluded` | A resent copy could overtake the cancellation | Each validator censors until it gets the cancellation |
| `HistoryClientTest` | A repeated history check could add a block between two that must be adjacent | It supplies the numbers |
| `gatewayLearnsFromItsReceiptStreamAndLeavesARemovedValidator` | A failover could change the primary before the epoch was known | It waits for both |
| `reportsAnIdleClusterOnlyWhileItsCheckpointsAdvance` | It read a changing error twice | One read |
| `closesTheGatewayIfItsKeyFails` | A new link's token could close the gateway before `submit` | The key fails within that call |
| `sharesOnlyTheResultOfAQueryThatBeganAfterTheCall` | The hedge of 2 s could pass between its calls | One monitor covers all three |

`CommitteeWatcher` once ended its threads with an uncaught `RejectedExecutionException` if the context closed during a query. That fix had no test; `CommitteeWatcherTest` fails without it.

**Not fixed.** A query asks each validator once, with a timeout of 3 or 5 s that includes the handshake. Beside f faulty validators, one such timeout of an honest one gives the documented, retryable `UNAVAILABLE`.
`answersEveryQueryCorrectly` and `provesAnAbsenceToARevokedGateway` failed like that, in 4 of 1,529 executions of all tests, when twelve ran at once in a process that shared three cores with a cluster and was
stopped for up to 1.2 s every few seconds. They never failed in the other runs. Accepting that error would make them less strict.
