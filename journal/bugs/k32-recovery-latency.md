# Finality is late after a power loss of all validators (K32, open)

**Found by** the models that measured [faults on hosts](../fault-onset-on-hosts.md#power-loss) and on one machine.

**Symptom.** Receipts took up to 8.9 s after a crash of all, and a 5 s pause of 6 of 16 validators gave a window of 8,031 ms. In simulated time:

| Case | Result (ms) | Limit (ms) |
|---|---|---|
| Gateway model: power loss with cold validators, 8 s without a quorum; worst window's p99 | **12,130** | 8,000 + 3,000 |
| Gateway model: 6 of 16 paused for 5 s; the same | Within the limit | 5,000 + 3,000 |
| Gateway model: 22 of 64 paused for 5 s, on `global`; the same | Within the limit | 5,000 + 3,000 |
| Simulator: 6 of 16 paused for 5 s; p99 from the resumption | 495 | 3,000 |
| Simulator: from the restart of all 16 to the first final instruction | 396 | 3,000 |

The model's limits are necessary conditions only, because it counts the outage. Its cold start, which `GatewayRoutingTest` allows 3,500 ms, meets
3,000 ms if the applications supply the sequence numbers. With `submit(payload)`, whose first use asks a quorum, that cold start gave no receipt
for whole windows, and 81,332 instructions had no outcome 70 s after it; `GatewayRoutingTest.startsAColdClusterWhoseGatewaysAssignNumbers`
is expected to fail. The pause's miss was not reproduced, and the simulator's rows have no start-up cost and only 50 instructions per second.

Four real validators at 500/s on four busy cores, after a power loss of 2 s (one run): a quorum after 11.4 s, a p99 of 5.2 s and 199 refusals from that second on, and 1.4 s and none from 5 s later.

**Cause.** Not the protocol's timers, as the simulator's rows show. The model misses with validators that are as slow as cold JVMs, while all
gateways reconnect and resend.

**Not fixed.** It needs a faster start. The model's cold cluster orders 7,500/s in the quorum's first second, and 110,000 to 150,000/s in the next three, against a
backlog of 320,000 and 40,000 new instructions per second. Those of that first second have a p99 of 4,340 ms, of the next 3,320 ms, and later ones meet the promise.

| Attempt | Worst window's p99 (ms), against a limit of 11,000 |
|---|---|
| None | 11,980 |
| Send the backlog in order, not after new envelopes | 11,310; 11,540. It [delays new instructions](../gateway-routing.md#cold-validators) |
| That, with handshakes that take no time, as a bound on what any rule for links could gain | 10,900; 10,850 |

**Test.** `LatencyPromiseTest.finalizesTheBacklogOfAPowerLossInTime` is expected to fail. The other rows are ordinary tests there and in
`FinalityLatencyTest`.
