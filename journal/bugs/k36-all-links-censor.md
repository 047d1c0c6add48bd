# A gateway whose links all censored needed over 6 s (K36)

**Found by** the model that built [gateway routing](../gateway-routing.md). It is simulated only.

**Symptom.** When 21 of 64 validators begin to censor and every gateway prefers seven of them, the worst window had a p99 of 6,360 to 6,510 ms in three seeds, with 16 to 56 refusals.

**Cause.** The preferred validators took all seven links, so none was random. The gateway tried each of them before it opened another.

**Fix.** Further preferred validators add to the pool, up to seven, and two random links open after each. Four seeds then had 2,290 to 2,340 ms, and no refusal. With the six random links,
all censor for one gateway in 1,400, which is within the 99th percentile.

**Test.** `LatencyPromiseTest.meetsTheLatencyPromiseWhenAllLinksCensor` was expected to fail. `GatewayRoutingTest` now allows 3,000 ms instead of 8,000.

**Cost.** One more link per further preferred validator. In that scenario, the handshakes per gateway rose from 1.6 to 4.1, and the p99 from 10 s after the onset from 850 to 1,060 ms.
