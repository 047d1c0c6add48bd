# The TypeScript reader reported a healthy validator as silent

**Found by** an independent tester (a model) of the clients.

**Symptom.** `has not answered within timeoutMillis=10000` while it replayed history.

**Cause.** Verifying and consuming buffered entries kept the event loop from reading the probe's reply.

**Fix.** An expired probe counts only if no entry was delivered or consumed since it started.

**Test.** "keeps reading after a consumer has blocked the event loop beyond a probe's timeout" in `cluster.test.ts`. It failed without the
fix, and the reproduction passes.

**Cost.** A connection that drops during a replay is reported one probe later.
