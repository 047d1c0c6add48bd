# The wait for credit throttled a durable gateway with a slow journal

**Found by** an independent test of [that wait](../acceptance-ahead-of-credit.md), which caused it. No release has it.

**How it showed.** With PostgreSQL 50 ms away, a step from 20 to 170 payments a second gave a lasting p99 of 4.2 to 4.8 s, and in one run 1,038 refusals. Before the change it was 2.2 s, with none.

**Cause.** The gateway accepted 125 ms of its send rate ahead of the credit. A commit that took longer admitted less than that rate, which lowered the next allowance. The waiting keys then kept the limit in force, and counted as a growing backlog.
The model's commits take 5 ms, so it could not show that.

**Fix.** The allowance includes two of the journal's recent steps. Without a verdict of overload the limit applies for 3 s, and then not until 2 s have passed without a suspicion, so no other feedback can outlast that either.
The tester's run then had a p99 of 2.2 s, and no refusal.

**Cost.** A slow journal accepts more of an onset. A gateway that has been short of credit without a break accepts the onset of a later overload.

**Test.** `SessionAdmissionTest`.
