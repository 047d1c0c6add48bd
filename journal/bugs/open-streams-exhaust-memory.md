# A client without a key exhausted a validator's direct memory

**Found by.** An independent tester (a model) of the core, on real processes, while trying [the previous fix](unsent-refusals-exhaust-heap.md).

**How it showed.** 250 connections with a stream window of zero each sent 250 requests with an invalid `content-type` of 4 KB, which HPACK
compresses to one byte. 512 MiB were gone in 15 s. After the client had left, the API could stay dead while `/readyz` answered 200.

**Cause.** gRPC answers such a request itself, with a body that waits for flow control. It is neither a call nor a write, so nothing charged it.
By reading, refused calls that the client left open were free too. `ExitOnOutOfMemoryError` does not cover direct memory.

**Fix.** `StreamMeter` charges every open stream without a running call. A connection that runs out of memory stops the validator, as one to a peer did.

**Test.** `RetainedBufferTest.chargesUnsentHttpErrorsOfAnUnauthenticatedClient` and `chargesRefusedCallsThatTheClientLeavesOpen`, which failed
without the fix, and `MemoryErrorReporterTest`. The reproduction passes.

**Cost.** One task per call. The sizes that are charged are estimates.
