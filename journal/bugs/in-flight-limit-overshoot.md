# New keys were accepted far beyond the in-flight limit

**[Credit](../credit.md#the-asynchronous-client) has replaced the in-flight limit, the adaptive windows and the backlog reports of this entry.**

**Found by.** An independent tester (a model) of the durable gateway, on real processes.

**How it showed.** With a limit of 10, up to 381 concurrent keys got 202.

**Cause.** A batch checked only whether the `Gateway` had already refused a row.

**Fix.** Each new key compares the pending count with the limit.

**Test.** `DurableGatewayContract.oneBatchStaysWithinTheInFlightLimit` failed without the fix. The reproduction passes.

**Cost.** None.
