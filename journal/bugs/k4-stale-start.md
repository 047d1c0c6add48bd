# A stale start took an earlier payment's receipt for its own

**Replaced** in protocol version 4 by [request digests](../client-request-digests.md).

**Found by.** The developers (models), by reading, for a validator that hides the history (K4).

**Symptom.** With too low a `nextSequence` and payloads equal to earlier ones, payments that were never made would be `FINAL`.

**Cause.** The gateway believed its first validator's status, and a receipt counted as its own if the number and the payload
matched.

**Fix.** Before it signs the first payload under a number that it has assigned, `HistoryCheck` sends a random nonce to one validator, which puts it
into a unit and returns a chain of hashes to that unit's certified block. No liar can produce that chain for an older block. A receipt at or below
that height gives `CONFLICT`. Every release skips the nonce's frame, so blocks and the peer protocol are unchanged. A validator of an earlier
release lacks the call; before protocol version 3, the gateway then uses `EndPositionQuery`, which needs a quorum.

**Rejected or failed.** f + 1 statuses are too few, because the honest one may lag. The highest report cannot be used
unverified: a liar would turn a new payment into `CONFLICT`. Comparing block time with the gateway's clock would make safety
depend on that clock. A tagged cancellation as a nonce uses a sequence number that the application's journal does not know. Checking at every
`open` would also charge applications that never need it. The first fix asked a quorum for the key's entry count. It
[could miss an entry](history-check-after-crash.md), and [overloaded a mass start](history-check-mass-start.md). Asking each
link once failed seed 391, in which the end of an epoch discarded the only honest link's unit.

**Test.** `GatewayHistoryTest.reportsEarlierEqualPaymentsAsConflictsWithFFaultyValidators` and
`signsNothingWhileOnlyLiarsAndLaggingValidatorsDenyTheHistory`; both failed without a check. `FreshnessProofsTest`, `FreshnessTest` and `NonceOrderingTest`
cover forgeries, earlier releases and the validator.

**Cost.** A new call in the API. A gateway's first `submit(payload)` takes two orderings. While gateways ask, a validator gives up to one of four units to
nonces, or one of 16 under a backlog, and any enrolled gateway can cause that.
