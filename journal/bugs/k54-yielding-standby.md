# K54: a yielding standby takes over late

**Open.** Found by a developer (a model) in a [trial of promotions](../observer.md). Two standbys were promoted beside a signing first site. After that site was killed, one signed 33 s later, against a target of 15 s.

**Cause.** A recovering process whose connections are replaced redials after up to 32 s. Its peers dial only the announced address, so nothing tells it that the first site has gone. By reading, one standby has the same delay.

These options were examined by reading, and none was built.

| Option | Obstacle |
|---|---|
| Redial after at most 7 s | Each dial takes a connection from the signing site, which is what the delay was added to limit. Two standbys would also interrupt each other's wait of up to 8 s |
| A probing `Hello`, which a peer accepts only while it has no connection from that member | It would fix the case of one standby. Two would divide the peers, and neither would have q |
| That, with a random rank among yielding processes | A process with the higher rank that cannot sign, for example without its HSM, would lock the other out for good. A late failover is the lesser harm |

**Test.** `YieldPolicyTest.yieldingStandbyRedialsInTimeAfterTheFirstSiteFails` is expected to fail. It checks only the redial delay, and runs no processes.
