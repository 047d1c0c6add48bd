# With validators of 0.2.0, a gateway that was killed during a long fence never started again

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) that reviewed the [marker](two-journals-without-tags.md), on real processes. It was never released.

**Symptom.** Every discovery timed out with `missingReceiptCount=16`, at a round trip of 10 ms.

**Cause.** The marker was final 32,768 numbers above the lowest open one. Those validators do not list final numbers, so the discovery looked up
each number in between at each validator, one validator at a time.

**Fix.** A marker without tags is at most 512 numbers above the fence's lowest open one, and a short fence follows a longer one. The discovery asks
all validators that have not failed at the same time, because with 64 of them even the shortest fence would have needed about 1,000 round trips.

**Test.** `SqliteGatewayTest.markerOfALongFenceIsNearItsLowestOpenNumber` and `StartDiscoveryTest.scansAllValidatorsOfTheQuorumConcurrently`.

**Cost.** Before protocol version 3, a long fence takes 192 more numbers and two more receipt latencies.
