# One pause of 8 s caused refusals while its backlog shrank

**[Credit](../credit.md#the-asynchronous-client) has replaced the in-flight limit, the adaptive windows and the backlog reports of this entry.**

**Found by** an independent reviewer (a model) of the [K15 fix](k15-overload-refusal.md), which caused it. No release has it.

**Symptom.** Four real validators at half of their capacity paused once for 8 s. From 4 s after the resumption, gateways refused about 5,000 instructions.

**Cause.** That fix ends the allowance for a disruption after 4 s with a backlog above 3 s of receipts. The rule that needs a growing backlog was meant, but the limit for
a full cluster with a backlog report used the same condition, and a draining backlog fills blocks.

**Fix.** That limit again waits for the end of the disruption's allowance, as the reviewer proposed.

**Test.** `FullClusterRefusalTest.refusesNothingWhileTheBacklogOfAPauseShrinks` had 1,776 refusals without the fix.

**Cost.** None against release 0.2.0.
