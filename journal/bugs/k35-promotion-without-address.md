# K35: clients stop beside a promoted standby at an unannounced address

**Found by** a developer (a model), in a [trial of promotions](../observer.md). After a promotion, a second of four validators was killed. Ordering continued, but `submit` could not claim its numbers.

**Why no fix exists.** Clients know only the announced addresses, at which f + 1 validators are silent. Their inputs equal those of a run in which f of the n - f - 1 that answer are liars, and the silent ones are honest
and alone hold the newest block. So an answer that needs q validators cannot be given. Validators could relay the standby's address, but it may not be reachable for other members' clients, which is why the member announces it.

The member therefore counts among the f for clients until its address has moved, which the manual's promotion requires. That is now stated among the limits.

**Later.** A [review](../review-limits-0.5.0.md) found that this argument holds only for today's calls, so it is a known issue again. `GatewayClaimTest.acquiresTheKeyWhileTheClusterOrdersWithAnUnannouncedStandby` is expected to fail.
