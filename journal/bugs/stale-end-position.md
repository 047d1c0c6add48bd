# The end of the order was in the past

**Found by** an independent tester (a model) of readers and settlement, and another of reconfiguration.

**Symptom.** `export` exited with 0 on a truncated order, and `findEndPosition()` was below a confirmed payment: after a crash of all
validators, and when three retired validators formed a quorum of an old committee.

**Cause.** Any q statuses counted. Even q current validators can be below a block whose receipt another has delivered.

**Fix.** `EndPositionQuery` proves that its checkpoint is no older than the call. Block h needs q durable units of a later round, so if q
active, voting members of the client's epoch report after the call that they have signed no round above h, block h did not exist at the
call. The query polls until it has verified such a block, and f + 1 of those members have certified it, which puts it in their epoch. It
repeats in a new epoch. It needs no new field, so it works with both earlier releases. The same mistake was in every `NOT_FOUND` of
`HistoryClient`, which now counts only from validators that have reached that block.

**Rejected.** Counting only active validators with a recent checkpoint, as the reports suggest: they can still be a few blocks behind. The
decided height as the bound: unlike the signed round, it goes back in a crash.

**Test.** `CurrentAnswerTest`: five cases failed without the fix. The reproductions `stale-end-position`,
`export-end-from-retired-validators` and `export-end-after-crash` pass.

**Cost.** About two rounds per call, so a second on an idle cluster (calculated). While ordering is paused the call fails after 30 s;
`export --to` still works then.

**Second attempt.** An independent tester (a model) of this fix found that 48 threads on one key exceeded the limit of 32 connections,
because each ran its own query. Threads now share any query that started after their call, and a `HistoryClient` runs at most eight lookups
at once. `ClusterProcessTest.checkConcurrentAbsences` failed without that.
