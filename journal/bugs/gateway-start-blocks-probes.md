# An HTTP gateway that started during an outage answered nothing for 10 s

**Found by:** an independent test.

**How it showed:** The port accepted connections, and every request hung, also `/livez`.

**Cause:** The server began only after `DurableGateway.open`, which waits up to 10 s for a session.

**Fix:** The command opens the gateway without waiting. A failure of the start still ends the process.

**Test:** None, because only the time differs. A script repeated the steps: `/livez` answered 1.8 s after the launch, and no request hung.

**Cost:** A request in the first second gets 503 instead of waiting.

**Later.** `checks/gateway/start_without_cluster.py` times the first probe: 1.0 s, and 10.4 s with the fix reverted. CI does not run it, because a starved machine can need that long too.
