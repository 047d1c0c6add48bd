# Submit requests and live receipts are not shared among members (K25, open)

**Found by** the model that built [the API's sharing](api-fairness.md#known-weaknesses), in runs on four validators.

**Symptom.** With 32 connections of one member each holding a request of 1,024 malformed envelopes, another member's valid request was handled
after all 32. With 32 receipt streams of one gateway, another member's receipt in the next block was sent after all 32 batches. The earlier runs
raised the other member's median latency from 160 to 340 ms, and to 1.4 s at most, so no miss of the 3 s is known.

**Cause.** An event loop reads every ready connection once per iteration, and `SubmitCall` handles a request at once; only signature checks are
divided. `BlockFeed` serves every stream of a block before the next block. Both divide time by stream, not by member.

**Not fixed.** A design: pass refused envelopes' requests, and the live receipts of a key's further streams, through the `FairExecutor` that
replays use. It adds a queue to the latency of every payment unless it is limited to those cases, and was not attempted.

**Test.** Both tests of `EventLoopFairnessTest` are expected to fail. They count messages, and allow half of the other member's backlog.
