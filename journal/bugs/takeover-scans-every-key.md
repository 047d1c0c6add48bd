# A takeover reads every key of the journal (open)

**Found by** an independent test. On PostgreSQL, a standby was active 1.6 s after the kill with 0.92 million keys, and 1.9 s with 1.46 million. A week at 1,000 payments a second has 600 million.

**Cause.** The [sums that prove a key's absence](../gateway-journal-format-3.md#proving-that-a-key-is-absent) are only in memory, and each new holder computes them.

**Not fixed,** and not attempted. Storing the sums costs one more random write per key and a new format. A standby could instead keep them current, but it would have to learn each added and removed key.

**Test.** `CheckedJournalTest.takingAnIntactJournalDoesNotScanItsOutcomes` is expected to fail.
