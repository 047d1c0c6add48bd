# Pipelined units were not timed, and their payloads were copied for each peer

**Found by** an [independent tester](../credit-and-pipelining-trial.md) (a model), by reading.

**Symptom.** While a validator pipelined, the histograms of the broadcast delay and the ordering delay got no samples. The consensus thread also framed each payload once per peer, and not once per group of peers. That cost was not measured.

**Cause.** `StageTimer` decorates the network of every production core. It knew only `UnitMessage`, and inherited the default of `multicast`, which calls `sendEncoded` for each peer.

**Fix.** It times a `PipelinedHeader` too, and passes a multicast on.

**Tests.** Both cases of `StageTimerTest` failed without the fix.
