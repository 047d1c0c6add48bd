# A stalled request body logs a NullPointerException (open)

**Found by** an independent tester (a model) of the HTTP gateway's overload fix, on real processes.

**How it showed.** `PUT` bodies that stopped until the idle timeout gave 3,873 lines of Jetty's stack traces. Probes were answered, and descriptors released.

**Cause.** By reading the trace, `Content.Source.consumeAll` fails its callback, which recycles the request, and then uses the request.

**Fix and test.** None.
