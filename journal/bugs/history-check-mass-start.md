# The history check overloaded a start of all gateways

**Replaced** in protocol version 4 by [request digests](../client-request-digests.md).

**Found by.** The model that wrote the first fix of [K4](k4-stale-start.md), and an independent reviewer (a model) of its tests.

**Symptom.** In the model of 9,000 gateways that restart together, the worst window's p99 rose from under 1 s to 18 s, with 8,570 refusals at a tenth of
the scale. With cold validators, the run ended with 81,332 unfinished instructions.

**Cause.** Each gateway made a TLS handshake with a quorum, and waited for frozen validators among them.

**Fix.** A freshness proof needs one validator, on a link that the gateway has anyway.

**Test.** Three tests of `GatewayRoutingTest` that end in `AssignNumbers` were expected failures, and pass with unchanged limits. All gateways of the lab's load let
the library assign their numbers again. `SilentLinkTest` covers a start with five frozen validators, but in simulated time, where
the first fix passed too; its 7 to 40 s were measured on saturated cores.

**Side effect.** The model's gateways share one random generator, so every run changed. The ordered row of `keepsDuplicatesFromSlowingTheCluster` then had
4,120 ms against its limit of 3,000, and 3,860 ms without any check. An ordered gateway tried one link per timeout, and could meet several liars in a row. Its
second resend now uses two links, as an unordered gateway's does. Eight seeds then had 1,910 to 2,620 ms. The changed run also passes
`LatencyPromiseTest.refusesNoMemberWithinItsShareWhenTheLoadJumpsToThreeTimesTheCapacity`, without any fix, so another seed may fail it.

**Still open.** When cold validators start at the same moment, the p99 from their first quorum is 3,950 to 4,360 ms in four seeds, against 2,880 to 3,450 ms with supplied
numbers and a limit of 3,500. The difference is about one ordering by cold validators. `startsAColdClusterWhoseGatewaysAssignNumbers` is expected to fail. It passed on `cbb17fb`, so this is a cost of the fix of K4.

**Failed attempts** at that case. Most late instructions belong to gateways whose first handshake ends 2 to 3 s after the quorum; the proof and the receipt then take 1.1 s each. None reached the limit in all of four seeds, and none was kept.

| Change | p99 in ms |
|---|---|
| A held instruction counts eightfold for the number of handshakes | 3,710 to 4,040 |
| The same, and every link is asked for a proof as soon as its TLS handshake ends | 3,630 to 3,850 |
| That, with shorter or longer delays between connection attempts | 3,540 to 4,060 |
| That, with nonces in one of two units, or one of four under a backlog | 3,500 to 3,990 |

A second series tried about 70 combinations with eight seeds each, in runs that were shortened to 10 s before the start and 14 s after it. Each row but the last includes those above it.

| Change | Mean p99 in ms | Range |
|---|---|---|
| None | 4,073 | 3,780 to 4,390 |
| Every link is asked at the end of its handshake, held instructions count eightfold, and a light gateway with another link postpones its home | 3,667 | 3,340 to 4,050 |
| Under a backlog, a validator may spend 16 saved nonce units in one of four units | 3,565 | 3,330 to 3,780 |
| After an outage, the second handshake starts after 1.5 s and each further one after 1 s; 40% earlier from eight held instructions | 3,478 | 3,210 to 3,730 |
| A timer of 100 ms until the first link answers | 3,423 | 3,240 to 3,740 |
| For comparison: supplied numbers, and no change | 2,992 | 2,500 to 3,340 |

These gained nothing: making the first prover the primary, opening a busy gateway's links during its check, shorter or longer reconnection delays, a faster retry after a refused proof, and nonces in every unit.
The best combination meets the limit with the test's seed, but misses it with two of the eight on which it was selected. It was not kept: it would pass the test by its seed, with six changes to rules that were tuned on hosts.

Signing while the proof is pending cannot work: a liar can order the envelope before the nonce, and its receipt then cannot be told from an earlier process's.
What remains is a protocol change, an envelope that is valid only after its nonce's unit, so that both need one ordering.

**The end of an epoch.** An independent tester (a model) saw a first `submit(payload)` take 30 s when its nonce's unit was discarded. With the request repeated every 2.5 s, that script's 693 starts across
two changes all took under 3 s, except five in the cold process's first moment, with up to 3.6 s.
