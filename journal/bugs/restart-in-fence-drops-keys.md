# A restart during a fence dropped the pending keys of an intact journal

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) of the operator's tools, on real processes. It was never released.

**Symptom.** A journal of 0.2.0 had a requested cancellation. The upgraded gateway was stopped during its first fence. The next start
forgot 940 of 1,000 accepted keys, and refused new ones.

**Cause.** The [check of a cancellation](failback-cancelled-but-paid.md) took the previous session's random tag for another journal's.

**Fix.** The journal keeps the tags of its last 64 unfinished fences. Accepting any tag within its own fence was rejected, because another copy's can be there.

**Test.** `SqliteGatewayTest.tagOfTheJournalsInterruptedFenceDisplacesNoRow`.

**Cost.** One column.
