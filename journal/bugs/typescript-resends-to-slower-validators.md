# A TypeScript gateway resent without end in a slower cluster, and did not find an honest validator

**Found by** a developer's model of a fault's onset (a model's).

**How it showed.** When the latency rose from 0.6 to 1.4 s with blocks of 100 ms, most envelopes were sent twice from then on. If a third of the validators also censored, the p99 stayed far above 3 s, and payments were refused.

**Cause.** The timeout's cap of 12 block intervals was below the honest latency. Every link was late, so censors looked no worse than the others, and the last copy got the credit for each receipt.

**Fix and measurements.** See [typescript-failover](../typescript-failover.md).

**Test.** `gateway-onset.test.ts`.
