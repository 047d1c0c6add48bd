# A longer key retention revived a refusal of all new keys

**Found by** an independent test, on real processes.

**How it showed.** A replay had skipped receipts that were beyond the retention. After a restart with a longer retention, every new key got 422 for 17 days.

**Cause.** [That skip](replay-of-the-whole-history.md) stored the entries' time, and each request compared it with the present retention. Pruned entries already did the same.

**Fix.** Each commit resets the time of unread entries that are beyond the retention. An intact journal forgets such keys too.

**Test.** `PrunedRangeTest.longerRetentionRevivesNoRefusal`. **Cost.** None.
