# An instance with an outdated journal answered 404 for a paid key

**Found by** a review of the documented limits.

**Cause.** An instance learns of a successor with another copy of the journal only from its receipt stream, which may be cut off or withheld. Until then it denied the successor's keys.

**Fix.** A 404 follows a confirmation: after the lookup, a quorum reports no later session than this instance's. A successor pays only after a quorum has certified its session, and two quorums
share an honest validator. Without that confirmation the answer is 503. Concurrent lookups share one query, and its connections stay open for 30 s.

| Option | Why not |
|---|---|
| A freshness proof from one validator | It shows a new block, but not that the receipt stream is complete up to it |
| Order an entry of its own | Each 404 would add to the order |
| A lease | Safety would depend on clocks |

**Test.** `GatewayStateMachineTest.outdatedInstanceDeniesNoKeyThatItsSuccessorHasPaid` and `SqliteGatewayTest.sessionIsConfirmedOnlyByAQuorumThatKnowsNoLaterOne`. The simulator now forbids a 404
for a key with a retained entry, whatever has happened to the journal; it models the quorum's answer.

**Cost.** A 404 takes a round trip to a quorum and up to 20 ms more, and becomes 503 during an outage of the cluster. It is still not final, because a `PUT` may be in transit.
