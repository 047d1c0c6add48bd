# A stalled request body logs a NullPointerException

**Found by** an independent tester (a model) of the HTTP gateway's overload fix, on real processes.

**How it showed.** `PUT` bodies that stopped until the idle timeout gave 3,873 lines of Jetty's stack traces. Probes were answered, and descriptors released.

**Cause.** By reading the trace, `Content.Source.consumeAll` fails its callback, which recycles the request, and then uses the request.

**Fix.** The request's virtual thread writes the reply, reads the rest of the body as a stream, and completes the request last. Thirty stalled
bodies of five kinds on an idle process of release 0.3.0 logged nothing, so the exception also needs a race with the recycling.

**Test.** `GatewayServerTest.stalledBodyEndsItsConnectionWithoutAUseOfTheCompletedRequest` counts the uses after the completion, which need no race.
