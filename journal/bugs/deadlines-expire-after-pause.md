# Deadlines kept envelopes queued without a bound

**Found by** an independent test, in two forms. After a pause of 2 s, every later instruction of an ordered gateway with a lifetime of 2 s expired. And one request with
a deadline in every millisecond stayed queued for a minute, where it used up the credit of all members (`deadline-envelopes-block-credit`).

**Cause.** The [fix of K12](k12-final-after-deadline.md) deferred an envelope while any of its deadlines lay between the block's earliest time and the clock, and all
later envelopes with its client ID. That interval moves with the clock, so a next deadline could always be in it. `ProxyQueue` had the same rule.

**Fix.** `DeadlineDeferral` counts only the deadlines that had passed when the envelope was first deferred. An envelope behind a deferred one starts its own deferral at that moment,
so deferrals do not add up: each ends when block time reaches its start. Only ordered envelopes wait behind another. The start is a monotonic time, so a jump of the
wall clock cannot prolong it.

**Rejected.** Ignoring deadlines that passed less than 1 s ago needs no state, but is unbounded again once block time trails by more than that.

**Tests.** `DeadlineDeferralTest` and `ProxyQueueTest.deferralsOfOneSendersEnvelopesDoNotAddUp`. On the old code, the unordered gateway of the first test did not recover either.

**Cost.** A deadline that passes during the deferral no longer forces an expiry. Without the deferral, that instruction would already have been in a unit. Its
timestamp is still at most its deadline.
