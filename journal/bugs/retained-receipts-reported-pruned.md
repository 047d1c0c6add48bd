# One pruned receipt made the durable gateway answer 410 for retained ones

**Found by** an independent tester (a model) of the clients, on real processes. It was never released.

**Symptom.** After a partition, one receipt was pruned. The keys that became final after it got 410 for good, although every validator had their receipts.

**Cause.** The [skip](pruned-pending-receipt.md) went to the end of the history, and recorded every row up to there as pruned.

**Fix.** It first looks up each row's receipt by its sequence number.

**Test.** `DurableGatewayContract.keyWhoseReceiptFollowsAPrunedOneIsAnswered`.

**Cost.** The recovery waits for those lookups.
