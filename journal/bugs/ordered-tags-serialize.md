# An ordered durable gateway finalized one tagged key per round trip

**Found by** an independent tester (a model) of the clients and connectors, on real processes. It was never released.

**Symptom.** 200 tagged keys took 47.6 s with `withOrdered(true)`, and 1.4 s without.

**Cause.** A regression. `RequestSorter` held each tag until the preceding number was requested. That is the previous key's instruction,
which waits for its own tag's receipt.

**Fix.** A cancellation is never flagged ordered, so the sorter releases it at once.

**Test.** `RequestSorterTest` shows the release, and `SqliteGatewayTest.orderedGatewayFinalizesTaggedKeysInTheOrderOfTheirSubmission` the order.

**Cost.** None.
