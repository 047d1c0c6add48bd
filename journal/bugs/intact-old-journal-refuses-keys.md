# An intact journal of release 0.3.0 refused all new keys after its conversion

**Found by** an independent test, on real processes.

**How it showed.** The journal had one pending key, whose receipt was pruned. That key got 410, and every new key 422 for a week.

**Cause.** The conversion dropped the next sequence number, which shows that the journal has numbered every pruned entry.

**Fix.** It keeps that number if the counters show a receipt or a row for each lower one. Pruned entries also hold no key if no session has an entry and the genesis had sessions, as after `nauset submit`.

**Test.** `OldJournalTest.conversionKeepsTheNextSequence…` and `PrunedRangeTest.prunedEntriesWithoutASession…`. **Cost.** None.
