# Gateways resent too much at a fault's onset, and found an honest validator too late

**Found by** traces of runs on 64 hosts. With liars, the first second had a p99 of at least 3.4 s. After a plain crash of 21 validators, the others accepted nearly twice the load for 8 s.

**Causes.**

1. A resend or an overflow met another censor in a third of the cases, and then waited for a second timeout.
2. That timeout grew with the latency, and was at least 2 s while credit was scarce. Its cap of 12 blocks was below the latency of staged payloads, so honest links were late for good.
3. A gateway could not tell a slower cluster from a censor, and resent everything that was late.
4. An ordered gateway left a link after 100 ms without credit. That cost a latency, whose backlog exhausted the next link.

**Fix.** `Hedger` sends staggered copies of what no proven link has, and `ActivityReports` limits them to the number of possible liars. An ordered gateway gives each link a timeout. See [hedged-failover](../hedged-failover.md).

**Tests.** `GatewayRoutingTest.resendsOnlyLostEnvelopesWhileOnlyAQuorumIsActive` and `hedgesInTimeWhileActiveValidatorsCensor`. Mixed lies on `global`, and the worst member under silent censors beside a slow validator, remain expected failures.
