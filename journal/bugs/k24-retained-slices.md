# One byte of a request retained 16 KiB (K24)

**Found by** a model that compared the code with its libraries' sources. Shown on the production API server over loopback TLS.

**Symptom.** An enrolled gateway sent 900 bytes of an incomplete request in frames of one byte, each in a TLS record that it filled with a
frame of an unknown type. The server held 14,745,600 bytes of pooled buffers and charged 900, with a budget of 8 MiB. A key may have 64
streams and 1,024 queries, so by calculation one key could exhaust a validator's direct memory.

**Cause.** gRPC keeps slices of the buffer into which a TLS record was decrypted, and reports only their length. It merges a run of 1,000
slices below 1 KiB (bytecode of 1.85.1), so a first attempt with 4,096 frames retained only the last 96. A run of 999 is never merged.

**Fix.** `FrameCopier` copies each HTTP/2 frame into a buffer of its own size before gRPC sees it. `BufferBudget` charges at least 512 bytes
per frame of an incomplete request, for the frame's header, padding and objects. That figure is an estimate, and the heap was not measured.

**Rejected.** Only charging 16 KiB per frame: gRPC reports no frames of a stream that is not being read.

**Test.** `RetainedBufferTest.keepsARequestInFramesOfOneByteWithinTheBudget`, which failed without the fix.

**Cost.** One more copy of all client input, on the heap. Its CPU time was not measured.

**Same mistake.** The Java client kept slices of a lying validator's responses [in the same way](client-retained-frames.md).
