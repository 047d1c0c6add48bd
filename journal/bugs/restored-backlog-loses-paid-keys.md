# A restored backlog lost the receipts of its paid keys

**Replaced** by [gateway sessions](../gateway-sessions.md), except for reading the entries of earlier releases.

**Found by** an independent tester (a model) that reviewed [the fix that caused it](failback-takes-another-keys-receipt.md), on real processes. It was never released.

**Symptom.** Before protocol version 3, a backup had 1,500 pending keys, of which the instance then cancelled one and paid the rest. After the restore, 1,369 paid keys got 404 and 422.

**Cause.** The lost cancellation displaced the rows, and those above the copy's signable range counted as never signed. Its lost successor had signed them.

**Fix.** They count as unsigned only once 65 of their numbers have a fence's cancellation. Another journal's keys are under these numbers only after such a fence.

**Test.** `SqliteGatewayTest.restoredRowsKeepTheirReceiptsAfterALostCancellation`.

**Cost.** One column. 65 lost cancellations without tags cannot be told from a fence, so the later keys are then still refused.
