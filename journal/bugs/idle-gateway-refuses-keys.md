# An idle gateway refused new keys for a week, for entries that were a month old

**Found by** an independent test, on real processes.

**How it showed.** A gateway lost its journal. Its last entry was pruned and 30 days old, and the validators retained those 30 days. Every new key got 422 for 7 days.

**Cause.** Pruned entries were dated by the gateway's next retained receipt, which was the new instance's own `open_session`.

**Fix.** A validator's `PRUNED` for a receipt stream has the time of its oldest retained block, unless it lacks later blocks too. The gateway takes the (f + 1)th lowest of those times, which is no earlier than an honest
validator's. A checkpoint would add nothing: it proves a block's time, but not that the missing entry precedes that block. The search now also probes the first ordinal again, which it had assumed to be pruned.

**Test.** `PrunedRangeTest.idleGateway…`, `SessionChannelTest.datesPrunedReceipts…` and `ReceiptStreamTest`. **Cost.** One field of `ApiError`. With validators of release 0.4.0, the receipt's time remains the bound.
