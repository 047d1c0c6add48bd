# A start after pruning took time in proportion to the keys in flight

**Found by** an independent tester (a model) that reviewed [the fix that caused it](retained-receipts-reported-pruned.md), on real processes. It was never released.

**Symptom.** With 279 decided keys, the instance stayed `recovering` for 70 s, and with a frozen validator for over 150 s.

**Cause.** Each key's lookup needed PRUNED from a quorum, one validator and 16 keys at a time.

**Fix.** Receipt streams bisect the ordinals, from the last one, and deliver the retained receipts. The lookups still run, in case a validator withholds a stream.

**Test.** `SqliteGatewayTest.bisectionFindsEveryRetainedReceipt`. On a busy machine, the tester's script took 16 s for 176 keys, of which the search took 4 s.
With a frozen validator it took 52 s, of which the search took 24 s, and so [still misses](silent-validator-doubles-pruned-wait.md) the script's limit of 45 s.

**Cost.** One more connection during such a start.
