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

## An attempt, not kept

The first option was built, and measured with real transports: a first site, a yielding second process and one peer, for 75 s each, once, on a busy machine.

| Longest delay | Connections taken from the first site | Time without its link |
|---|---|---|
| 32 s | 3 | 3.0% |
| **7 s** | 11 | 13.0% |

While f validators are down, every quorum needs the signing site, so those gaps would delay receipts for as long as the contest lasts. The late failover needs the same contest and a further failure, and the manual already says to stop one site.
The probing `Hello` has a further obstacle, by reading: a connection that it wins counts as stable, so two standbys would each retake their peers at once, and stay divided for good.
