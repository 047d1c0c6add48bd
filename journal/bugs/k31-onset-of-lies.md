# Finality is late when many validators begin to lie (K31, open)

**Found by** the models that measured [150 hosts](../fault-onset-on-hosts.md#150-hosts) and [gateway routing](../gateway-routing.md).

**Symptom.** On hosts, the worst window had a p99 of 4.0 s when 49 of 150 validators began to lie. In the gateway model:

| Mixed lies | Worst window's p99 (ms) | Limit in `GatewayRoutingTest` |
|---|---|---|
| 49 of 150 on `atlantic`, with the slow rounds that hosts once had | 6,150 | No such row |
| The same rounds, and no liar | 5,220 | |
| 21 of 64 on `global`, four seeds | 3,050 to 3,360 | 3,300 |
| The same without duplicate skipping, as in release 0.1.0 | 3,260 to 3,640 | 4,000 |

**Cause.** An envelope at a censor needs a timeout and then a second ordering, in rounds that the forks slow down. The rounds' duration is an input of
the model, so these tests show the gateways' part, and would not notice faster rounds. The simulator is too slow for 150 validators in a test.

**Not fixed.** No gateway can meet the limit in the first row: its rounds take 700 ms, and a certificate needs five of them. That case needs faster rounds at
the onset of forks, which only [hosts](../fault-onset-on-hosts.md#150-hosts) can measure. [Gateway routing](../gateway-routing.md) lists the earlier attempts, and these failed too:

| Attempt, at most two seeds | 150 validators (ms) | `global` (ms) | Duplicates on `global` |
|---|---|---|---|
| While recovering, send every new envelope to two links at once | 5,680 | 2,850; 3,060. Without skipping: 3,400; 3,240 | 19 to 23%, from 7% |
| Always send it to two links | | 2,570; 3,310 | 109% |

**Test.** `LatencyPromiseTest.meetsTheLatencyPromiseWhen49Of150ValidatorsBeginToLie`, `...UnderMixedLiesOnTheGlobalNetwork` and `...UnderMixedLiesWithoutDuplicateSkipping` are
expected to fail. The second had passed with one seed, without any fix, while the model did not charge for its first handshakes. The last two now need four seeds to pass.
