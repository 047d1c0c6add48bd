# An encoded or partial body was ordered as it was

**Found by.** An independent tester (a model) of the durable gateway, on real processes.

**How it showed.** `Transfer-Encoding: gzip, chunked`, a second `Content-Encoding` and `Content-Range` all got 200.

**Cause.** Jetty removes only the chunks, and only the first `Content-Encoding` was checked.

**Fix.** `RequestBody` checks every value of both headers, and refuses a range.

**Test.** `GatewayProcessTest.checkEncodedBodies`. The reproduction passes.

**Cost.** None.
