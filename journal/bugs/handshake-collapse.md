# Gateways kept saturated validators busy with handshakes

**Found by.** The model that ran [one hour on two cores](k38-long-runs.md), and a developer (a model) with a power loss on starved cores.

**Symptom.** Ordering ran, but accepted instructions waited up to 507 s. Most gateways had three or four handshakes open, each of which timed out after 10 s and was repeated.

**Cause.** Every reaction to lateness added handshakes, so the validators' queues stayed longer than the timeout, and almost none completed.

| Rule | Now |
|---|---|
| Netty's default ended a TLS handshake after 10 s, although the gateway meant to wait | The client waits 35 s, which is longer than a validator does |
| A failed handshake was repeated within 0.8 s, several at a time | If f + 1 validators have closed one after 8 s or more, a gateway without a link opens one at a time besides its home, and backs off from 2 to 16 s |
| A late gateway replaced a link every 2 s, for ever | From the seventh replacement the interval doubles, up to 30 s, and so does the silence that makes a connection suspect |
| A status timeout closed a link that was delivering receipts | Any input shows that the link works |

**Second attempt.** At first one validator's close started the backoff. An independent tester (a model) of this fix showed that a single liar then delayed a reconnection after an outage by up to 62 s.
`SaturatedClusterTest.reconnectsSoonAfterAnOutageInWhichItsHomeClosesQueuedHandshakes` failed with that rule.

**Not changed.** A validator still closes a TLS handshake after Netty's 10 s, because gRPC has no setting for it. The backoff does not depend on that value.

**Test.** `SaturatedClusterTest` and `HandshakeTimeoutTest`; their other four cases failed without the fix. In 300 simulated seconds, a gateway made 134 handshakes in a stalled cluster and 90 with full
queues; the limits are 45 and 30.

**Cost.** After validators have closed its queued handshakes, a gateway connects up to 24 s later. A gateway whose first six replacements all censor finds the next ones more slowly. A proxy that accepts a connection and then forwards nothing holds it for 35 s instead of 10 s.
