# K33: ordering paused when a quorum needed a validator that had been too slow

**Found by** host runs and an independent test. With 21 of 64 validators killed, no receipt arrived for 10 s to over 25 s. On one machine, a validator with 4% of a core paused seven for 12 to 17 s.

**Cause.** Its peers kept sending it every round. It processed those units, downloaded the same rounds as blocks, and backfilled as well. Its peers' statuses waited behind the units, so it did not see how far it lagged.

**Fix.** It [suspends the rounds](../suspended-rounds.md) and follows by blocks, until the cluster slows down.

**Tests.** `SuspendedRoundsTest`, whose pause is 4.6 s to over 20 s without the fix; `SuspensionPolicyTest`; `InboxTest`.
