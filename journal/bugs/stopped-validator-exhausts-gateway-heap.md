# One stopped validator filled the heap of every busy Java gateway

**Found by** an independent test.

**Symptom.** From 100 instructions/s on, a gateway dialed a stopped validator up to 3,000 times per second, and filled a heap of 2 GiB within 70 s.

**Cause.** The only backoff belonged to the whole pool. Any validator's inclusion reset it, errors such as `NOT_ENROLLED` never raised it, and a busy gateway's maintenance ignored it.
gRPC's keepalive timer retains each channel that never connected, 13 kB, for 80 s.

**Fix.** `DialBackoffs` keeps a delay per validator for every error code, which only that validator's inclusion or a minute without a failure resets. A standby waits 0.25 s, doubling to 4 s. A link that
envelopes wait for has the pool's range of 25 to 800 ms, so the recovery from an outage keeps its timing. TypeScript already had a backoff per validator.

gRPC offers no way to cancel the timer, so the backoff also bounds that memory: about 20 channels per gateway and stopped validator, or 100 while every window is full (calculated).

**Test.** `ResourceBoundsTest.busyGatewayBacksOffFromAFailingValidator`.

**Cost.** A restarted validator becomes a busy gateway's standby up to 4 s later.

**A test that the first version failed.** It drew a further random number for the standby's jitter, and `GatewayRoutingTest`'s mixed lies on `global` then had one refusal. Adding the pool's draw instead made the model's cold start miss the promise (3,050 ms), so the standby's delay has no jitter.
The backoff was not the cause: without the further draw, ten seeds gave the same latencies as release 0.4.0 and no refusal, and with it one of ten had that refusal. So this scenario can refuse a payment in either
release, which belongs to the known refusals under lies.
