# A short outage of the archive refused new keys for a week

**Found by** an independent test, on real processes.

**How it showed.** A gateway started with a restored journal while the only archive was down for 13 s. Unknown keys got 422 for a week, also after the archive's return and a restart.

**Cause.** The journal moved past the receipts that a quorum had pruned, and never read them again. The search for retained receipts could also skip the first one of an archive that returned meanwhile.

**Fix.** The journal [keeps the pruned ranges](../gateway-journal-format-4.md), and `PrunedRangeReader` requests them again: when a session starts, and then at intervals that grow to a minute.
An instance that starts with such a refusal is `recovering` until it has asked once. Entries of release 0.3.0 in a range stay unattributed, because their tags can be read only in order.

**Test.** `PrunedRangeTest`. **Cost.** One search per range and minute, for one key retention. A refusal that release 0.4.0 has stored has no range, and stays.
