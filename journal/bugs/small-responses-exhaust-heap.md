# Small unsent responses exhausted a validator's heap

**Found by.** An independent tester (a model) of the validator's API fixes, on real processes.

**How it showed.** Each gateway key opened 64 `Submit` streams with a window of zero, and caused 32 KB of results on each. The heap grew by 10 MB per
key while `buffered_bytes` stayed 0, and a validator with 512 MiB exited at the 56th key.

**Cause.** `BufferBudget` learns of unsent responses only when gRPC reports the call as not ready, from 32 KiB.

**Fix.** After each flush, `StreamMeter` asks the HTTP/2 flow controller which streams still have data, and charges 256 KiB for each.

**Test.** `RetainedBufferTest.chargesASmallResponseUntilTheWindowOpens`, which failed without the fix. The reproduction passes.

**Cost.** One pass over a connection's calls per flush.
