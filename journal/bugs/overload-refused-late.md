# Gateways refused late when validators were short of CPU

**[Credit](../credit.md#the-asynchronous-client) has replaced the in-flight limit, the adaptive windows and the backlog reports of this entry.**

**Found by.** An independent tester (a model) of a record of clients' requests.

**Symptom.** Refusals began after 9 to 15 s, not 4 s, and accepted instructions waited up to 38 s.

**Cause.** Unless blocks were full, a gap between receipts counted as one period, and slow blocks counted as a disruption with a
larger allowance.

**Fix.** During a surge of the gateway's own submissions, gaps count with their length, and the allowance for disruptions does not
apply.

**Test.** `InFlightLimitTest.refusesASurgeWhoseReceiptsComeInRareBursts`, which failed without the fix.

**Cost.** A gateway that doubles its rate during a failover may be refused sooner. [K15](k15-overload-refusal.md) covers a gateway
at its usual rate.
