# K25: refused envelopes and live receipts were not shared among members

**Found by** the model that built [the API's sharing](../api-fairness.md#known-weaknesses), in runs on four validators.

**Symptom.** With 32 connections of one member each holding a request of 1,024 malformed envelopes, another member's valid request was handled
after all 32. With 32 receipt streams of one gateway, another member's receipt in the next block was sent after all 32 batches. The earlier runs
raised the other member's median latency from 160 to 340 ms, and to 1.4 s at most.

**Cause.** An event loop read every ready connection once per iteration, and only signature checks were divided. `BlockFeed` served every
stream of a block before the next block. Both divided time by stream, not by member.

**Fix.** Only work that adds nothing to the order is limited, so a payment passes no further queue.

- `RefusalBudget` counts each member's refused and repeated envelopes per iteration. Above the limit, its connections' input waits before
  TLS for the next iteration. That waiting input now counts as `buffered_bytes`; that of a connection with too many calls had not.
- A key's two newest streams get live receipts. Its older ones use replay, which was already divided.

| Rejected | Why |
|---|---|
| Delay a stream's next `request(1)` | Every stream's first request still passes, and gRPC buffers 2 MiB per stream unobserved |
| Charge refusals to the service budget | Under overload, half a core would limit the rate of refusals, and requests would wait in socket buffers |
| Charge waiting input of every connection | A test of the full buffers failed once in three runs: input from the handshake, counted by capacity, evicted a connection |
| A fixed limit per iteration | It shortens the iterations of an overloaded loop, by whose length `VerificationBudget` detects the overload. So each acceptance adds 16 refusals |

**Test.** Both tests of `EventLoopFairnessTest`, which were expected failures; `RefusalBudgetTest`. The latency runs were not repeated.

**Cost.** A member with over 16 refusals per acceptance gets them an iteration later. A key's third stream competes with handshakes.
The limit counts envelopes, not time, and one received buffer of up to 64 KiB is never interrupted.
