# Stream resets and refused calls had no budget (K24)

**Found by** a model that compared the code with its libraries' sources.

**Symptom.** By reading. A reset frees its slot of the 256 concurrent calls at once. A client that has stopped reading its socket can fill
the 2 MiB windows of its refused calls, 512 MiB per connection.

**Cause.** gRPC's limit on resets is off by default. It frees a call's unread request only when the trailers are written, and `BufferBudget`
saw only authorized calls.

**Fix.** A connection closes after 1,024 resets in 5 s. A failed call whose trailers are unsent after 100 ms is charged its whole window.
The third part of K24, retained slices, has [its own entry](k24-retained-slices.md).

**Rejected.** Charging every refusal at once: a burst of ordinary refusals would evict connections.

**Test.** `RequestParsingTest.closesAConnectionThatKeepsResettingStreams` and
`ResourceFailureTest.closesAConnectionThatLeavesItsRefusalsUnread`. Both failed without the fixes.

**Cost.** One timer per failed call.
