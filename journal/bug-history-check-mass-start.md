# The history check overloaded a start of all gateways

**Found by.** The model that wrote the first fix of [K4](bug-k4-stale-start.md), and an independent reviewer (a model) of its tests.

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
numbers and a limit of 3,500. The difference is about one ordering by cold validators. `startsAColdClusterWhoseGatewaysAssignNumbers` is expected to fail.
