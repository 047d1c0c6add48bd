# The durable gateway's access to the cluster

**Problem.** The durable gateway was built on `Gateway`, whose outcomes, lookups and in-flight limit match receipts by sequence number. Sessions must never do that. It also
needs the session ID, and must continue after pruned receipts, at which a `Gateway` closes. All of it has to run in the simulator.

**Decision.** `SessionChannel` is a second driver on the same ports and router. `AbstractGatewayDriver` holds what both do: batching, signing, timers and conclusive errors.
A session mode in `GatewayDriver` was rejected by reading, because it would have disabled most of that class.

**Session ID.** One validator's answer would be safe, because `open_session` is a compare-and-set, but a liar could then fail every attempt. The channel reports an ID on which f + 1
agree. It starts with f + 1 connections instead of a quorum's, and adds as many each second, because f liars and one lagging validator can agree on an earlier ID.

**Pruned receipts.** Release 0.3.0 bisected the ordinals with one `Gateway` per probe. Each pruned probe needs the rule for `PRUNED`: a connection to every validator, and 10 s if one is down.
For a million ordinals that is up to 200 s (calculated). The channel applies that rule once, and then bisects at all validators in parallel, over one connection each. It continues at the
(f + 1)th lowest result of a quorum, or at a lower one that a receipt proves. A validator's proof counts once, or a liar with an archive could release one receipt per search.

**Verified height.** The earlier watcher made a TLS handshake every 2 s, and always preferred the same validator. A frozen height now hands the journal to a standby, so `ClusterWatcher` keeps
its connection only while that delivers higher checkpoints at the pace of the clock.

**Failure.** The simulator found that ending a session left the instructions of the open batch to be signed for the old session, and resent for ever.

**Tests.** `SessionChannelTest` and `ClusterWatcherTest`.
