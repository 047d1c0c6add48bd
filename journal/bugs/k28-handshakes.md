# K28: one peer could displace other peers' handshakes

**Found by** reviewers (models), by reading; see [peer transport](../peer-transport.md) and [flood pacing](../flood-pacing.md).

**Cause.** A new connection evicted the oldest incomplete handshake, whoever had opened it. A host that reconnected about 500 times a second (calculated)
evicted every handshake of 300 ms. If it did so at both ends of a lost link, that link stayed down.

**Fix.** The evicted handshake is the oldest of the address that has the most. An honest one then waits for at most 160 others on the handshake thread.
A flood from as many addresses as there are slots still evicts it.

**Test.** `PeerInputTest.floodFromOneAddressEvictsNoHandshakeFromAnother` failed without the fix.

**The fetch budget** is unchanged. One peer gets at most 4 MB/s of its 32 MB/s, and 1% of the consensus thread. Eight or more flooders use all of it, but
`ServingBudget` repays all debtors equally, and a peer without debt is served at once. So they cost bandwidth, and take no honest peer's share. `ServingBudgetTest` covers that.

**Cost.** Each eviction scans the incomplete handshakes.
