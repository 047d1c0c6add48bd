# One damaged row abandoned all accepted payments

**Found by** an independent test, on real processes.

**How it showed.** After one flipped bit in another key's outcome, a pending key got 410, although the pruned receipts were 30 days older than its acceptance.

**Cause.** The repair's replay met the old pruned range, and took it for a possible outcome of every pending row. An old entry with another request secret did the same.

**Fix.** Unread entries abandon only [the rows that were accepted before them](../gateway-journal-format-4.md).

**Test.** `KeyReuseTest.repairPaysAKeyThatWasAcceptedAfter…`. **Cost.** Journal format 4.
