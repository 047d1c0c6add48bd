# An overloaded HTTP gateway closed connections without a response

**Found by** the lead engineer (a model) in a [benchmark run](../cost-of-the-fixes.md#with-runs-of-tags), in which 27,653 of 630,000 payments got no receipt. Its errors were not kept.

**Symptom.** The fixer (a model) offered 150,000 payments at 10,000/s to a gateway on PostgreSQL that shared seven busy cores with its validators and the load:

| One run each | Final | No descriptor in the load generator | Closed without a response | Most descriptors seen in the gateway |
|---|---|---|---|---|
| Before | 42,206 | 103,818 | 3,976 | 20,000, its limit |
| Fixes 1 and 2 | 37,486 | 111,817 | 697 | Its limit, by its log |
| All fixes | 150,000 | 0 | 0 | 16,488 |

No payment was made twice. In the last run, the gateway refused 180,360 requests with 429. That the first benchmark failed for these causes is an inference.
The last run also has fix 4, so it does not isolate the server's fixes; only their tests do.

**Causes and fixes.**

1. A connection that is opened above 12,288 has an [idle timeout of 2 s](http-gateway-connection-limit.md). It expired while the request waited in the socket for the
   server. A connection with unread bytes is no longer idle.
2. That timeout stayed after a response that let the caller reuse the connection. Such a response now restores 120 s.
3. Jetty's limit omits closed connections, whose descriptors stay open until their selector runs. They now count.
4. The load generator opened a connection for every late payment, and reported its own lack of descriptors as a failed payment. It now waits for one of 16,384 connections,
   which counts as latency, and prints the cause of each failure. It still does not repeat a request that got no response.

**Test.** In `GatewayServerTest`, `idleTimeoutSparesARequestThatTheServerHasNotRead`, `persistentResponseRestoresTheFullIdleTimeout` and
`closedConnectionsCountUntilTheirDescriptorsAreReleased` failed without the fixes.

**Cost.** At the limit, a new connection waits in the accept queue until a descriptor is released.
