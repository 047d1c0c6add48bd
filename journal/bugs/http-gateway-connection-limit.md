# Silent or abandoned connections excluded the probes

[Permits](../http-overload.md) replace this threshold.

**Found by.** An independent tester (a model), as a lead.

**How it showed.** `/livez` timed out behind 17,500 idle connections, and behind 18,000 abandoned waiting requests.

**Cause.** Only a response closed a connection above 12,288.

**Fix.** Above that count, a connection gets an idle timeout of 2 s, and a request does not wait for its outcome.

**Rejected and failed.** Jetty's idle timeout at the limit misses the connections that are still being opened; the test failed with it.

**Test.** `GatewayServerTest.connectionsThatSendNothingDoNotExcludeANewCaller` failed without the timeout. The waiting requests have no
test.

**Cost.** Callers above that count get 202 and must repeat.
