# Discovery timed out above a gap

**Found by.** An independent tester (a model) of the client library. Another found it through the durable gateway
(`gap-discovery-timeout`).

**Symptom.** With thousands of final numbers above an open one and a round trip of 100 to 150 ms, every start failed.

**Cause.** Each of those numbers was proven with its own receipt, eight per round trip.

**Fix.** `GetGatewayStatus` lists the final numbers above the lowest open one on request, and a number that f + 1 validators list
is final. Only what remains is looked up, so discovery no longer depends on stored blocks either. That scan now gives each
validator an equal share of the time, so that a slow `NOT_FOUND` cannot use up the timeout.

**Rejected or failed.** The receipt stream would need a pairing check per block, and the blocks may be pruned.

**Test.** `GatewayTest.discoversTheNumbersAboveAGapWithoutTheirReceipts`, which counted 215 lookups without the fix. The shares of
time have no test of their own.

**Cost.** New fields in `GetGatewayStatus`, with a bitmap of up to `sequence_window` bits. Until f + 1 of the answering validators
are upgraded, the scan is as slow as before.
