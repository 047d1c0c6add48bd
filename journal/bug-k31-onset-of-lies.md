# Finality is late when many validators begin to lie (K31, open)

**Found by** the models that measured [150 hosts](fault-onset-on-hosts.md#150-hosts) and [gateway routing](gateway-routing.md).

**Symptom.** On hosts, the worst window had a p99 of 4.0 s when 49 of 150 validators began to lie. In the gateway model:

| Mixed lies | Worst window's p99 (ms) | Limit in `GatewayRoutingTest` |
|---|---|---|
| 49 of 150 on `atlantic`, with the slow rounds that hosts once had | 5,520 | No such row |
| 21 of 64 on `global` | At most 3,000; 3,070 when the applications supplied the sequence numbers | 3,300 |
| The same without duplicate skipping, as in release 0.1.0 | 3,060 | 4,000 |

**Cause.** An envelope at a censor needs a timeout and then a second ordering, in rounds that the forks slow down. The rounds' duration is an input of
the model, so these tests show the gateways' part, and would not notice faster rounds. The simulator is too slow for 150 validators in a test.

**Not fixed.** [Gateway routing](gateway-routing.md) lists the rejected attempts.

**Test.** `LatencyPromiseTest.meetsTheLatencyPromiseWhen49Of150ValidatorsBeginToLie` and `...UnderMixedLiesWithoutDuplicateSkipping` are
expected to fail. The second row is an ordinary test, but passes without any fix, so another seed may miss the limit.
