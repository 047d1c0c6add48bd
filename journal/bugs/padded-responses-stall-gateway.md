# Padded responses stalled a gateway

**Found by.** An independent tester (a model) of lying validators.

**Symptom.** Five responses per second with 4 MB of unknown groups raised the p99 from 0.4 to 6.5 s, and the link was never left.

**Cause.** Only the size on the wire was limited. Parsing ran on the event loop of all links, and unsolicited responses were
accepted without limit.

**Fix.** Every response has a size limit for its method, is parsed by `MessageParser` with a limit on fields, and may be at most
half padding, plus 4 KiB. Compression is refused. A link fails when its `Submit` responses exceed what its requests explain.

**Test.** `ResponseLimitTest`.

**Cost.** One more copy of each response. Later releases cannot add more than that padding to a response without a flag in the
request.
