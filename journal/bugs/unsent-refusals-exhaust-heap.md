# One client key exhausted a validator's heap with calls that gRPC refuses

**Found by.** An independent tester (a model) of the core, on real processes.

**How it showed.** An authenticated client stopped reading its socket, and sent 2 MB on each of 200 calls of an unknown method, or with
`grpc-encoding: gzip`. The heap grew by 400 MB per connection, and a validator with 1 GiB exited at the third.

**Cause.** gRPC keeps a refused call's input until the refusal is written. The [charge for that](k24-unbudgeted-calls.md) is made by an
interceptor, and these calls reach none. The queued refusals were not charged either, also those of calls that the client had reset.

**Fix.** `BacklogMeter` counts below gRPC: while a write is unsent, the connection pays for all input and output since then. The interceptor's
charge remains for trailers that wait for flow control, not for the socket.

**Test.** `RetainedBufferTest.closesAConnectionThatSendsToUnknownMethodsWithoutReading`, which failed without the fix. Both variants of the
reproduction pass.

**Cost.** One listener per flush. A client with a full socket pays for some bytes twice, which matters only at the capacity.
