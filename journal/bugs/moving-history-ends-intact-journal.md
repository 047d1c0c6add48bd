# An intact journal stopped if its rows became final during the discovery

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) of the clients, on real processes, in 4 of 56 gateways. It was never released.

**Symptom.** One receipt was pruned in a partition. The session restarted while the other rows became final, and the journal then counted as stale for good.

**Cause,** by reading. The discovery took the next ordinal from one validator's status and a final number from a later one. The pending rows then
seemed not to account for the missing receipts, so the session started its fence, whose entries prevent every later [skip](pruned-pending-receipt.md).

**Fix.** While the history stays within the journal's own numbers, a discovery whose counts of ordinals and final numbers differ is repeated, up to 40 times.

**Test.** `HistoryDiscoveryTest`.

**Cost.** 250 ms for each repetition.
