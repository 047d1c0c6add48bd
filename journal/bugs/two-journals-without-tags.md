# Two journals that started together before protocol version 3 could pay a key twice

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** the fixer (a model) of [K2](k2-cancelled-key-pays.md), by reading. A test with the fake cluster showed it.

**Symptom.** Two instances with different journals and one gateway key both became active, and gave one key different numbers. Or one
answered `cancelled` while the other, whose fence was in flight, took that cancellation for its own and paid the key.

**Cause.** Without tags, the cancellations of two instances are equal, and so are their receipts.

**Fix.** Which numbers are final first can still identify a session. It cancels a marker, a random 16 of its fence's last 128 numbers, and the
other numbers only after it has committed those receipts. Until then, any other cancellation is foreign, also after a restart. Two different
markers cannot both be complete before any entry of the other. A session whose marker was contested, or is not at its fence's end, fences again, and
one that then sees a later fence stops. An instance that has seen a foreign entry above a row answers no untagged cancellation of that row.

**Rejected and failed.** A random fence length, with one key at a time until the first payment, left 1 start in 1,024 and the cancellation; both are
removed. One key at a time for ever gives about 4 keys per second. A random pattern of expiries needs no gaps, but version 1 has no expiries.
Without gaps and expiries, a fence has only its length, so there is no safe fallback at the limit of gaps.

**Test.** `SqliteGatewayTest.journalsThatStartTogetherWithoutTagsPayOnce` needed both instances to accept keys, so it now asserts that at most one
does. See also `keyThatIsCancelledDuringAnotherJournalsFenceIsNotPaid` and `cancellationAfterAnotherJournalsMarkerIsNotAnswered`.
`sessionWithoutATagSignsOneRowUntilItsFirstPayment` was removed with its rule.

**Cost.** One more receipt latency at each start, and three columns. Before protocol version 3, an instance whose member is at its limit of gaps
answers only known keys, and its status says why. A fence that is [long](marker-blocks-discovery.md) is followed by a short one.
