# A gateway whose links all censor needs over 6 s (K36, open)

**Found by** the model that built [gateway routing](gateway-routing.md). It is simulated only.

**Symptom.** When 21 of 64 validators begin to censor and every gateway prefers seven of them, the worst window has a p99 of 6,520 ms, and gateways
refuse 28 instructions. From 10 s after the onset the p99 is 840 ms. `GatewayRoutingTest` allows 8,000 ms and does not count the refusals.

**Cause.** By reading: a gateway searches its existing links, a timeout each, before it reaches other validators.

**Not fixed**, and not attempted. A wider search costs handshakes and duplicates in every pause of the cluster, which looks the same to a gateway.

**Test.** `LatencyPromiseTest.meetsTheLatencyPromiseWhenAllLinksCensor` is expected to fail.
