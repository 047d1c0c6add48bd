# An HTTP gateway that could not pay was ready

**Found by:** an independent test.

**How it showed:** `/readyz` answered 200 with a revoked key, which was not logged, and with every validator down.

**Cause:** Readiness was the phase, which says only who holds the journal.

**Fix:** `DurableStatus.isReady` also needs an open session, and a receipt or a higher checkpoint in the last 10 s. A revocation is logged. The process keeps running with a revoked key, because callers still need their outcomes; the reference had promised an exit.

**Test:** `GatewayServiceTest.gatewayWithARevokedKeyIsNotReady` was an expected failure. `GatewayStateMachineTest.isReadyOnlyWhileTheClusterAdvances` is new.

**Cost:** In those states a load balancer that follows `/readyz` no longer forwards queries and cancellations, although the instance would answer them.
